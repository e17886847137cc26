# Bug 4708: two waits that no rule explains

**The checkers were wrong.** The simulator found both at 05d7647b. Each was traced to a wait that the design needs, so the product is unchanged.

## A later event took the gate first

Seed 103005714. The gate's holder knocked at another object. That one's holder had called this object, and its call waited for a lock. The lock's holder stood in the line, behind older events.
That is a circle, so the gate's holder let go for the lock's. If the older events went first, each that needs the gate would take it and have to let go again.

`line` knew only of letters that go first in this way. It now also lets by a handler that has a lock while a called handler waits for one, and only if a rival has knocked.

**Test.** `a_locks_holder_passes_the_line_to_part_a_circle` in `stories/circles.rs`.

## An event timed out with room in its session

Seed 91006885, where a session has room for 20 open requests, and not the usual 200,000. Twenty stood in a busy line until their client gave them up after 30 s, and the event's own time ended 196 ms later.
An owner never ends a deadline early, so it allows for clocks that drift. It dropped the twenty about 520 ms after their client had, and only then had room.

`errors` freed a place when the client gave up. It now does so 4% of the timeout later: the owner's margin, and two clocks that are 1% wrong.

**Test.** `a_session_that_is_full_of_requests_that_time_out_has_room_soon_after` in `stories/capacities.rs`.
