# Bug 460: peeks were refused for the room that their own copies took

Found while fixing [bug 34](34-hidden-pause.md), whose fix shifted the random choices of a story so that its client lost both its ways into the grid.

**How it showed.** A creator's client had 10,000 peeks waiting, which is all that a node allows for one shard. After a reset it asked them again, and all ended with `overloaded`.

**Cause.** Each copy needed a place of its own, and its refusal ended the peek. The peeks of a closed connection kept their places until their deadlines.

**Fix** (`node/clients.rs`). A closed connection's peeks give up their places. A peek that finds no room gets no refusal if its connection has already brought one of that number or higher.

**Tests.** `peeks_from_before_a_reset_leave_room_for_their_copies` and `a_peeks_copy_is_not_refused_for_the_place_that_it_holds_itself`, in `crates/sim/tests/stories/peeks.rs`.

**Cost.** A peek that has moved to a full node from a silent one can wait 300 ms to move on, where it would have been refused.

**Independent review.** On dbfd1579, 800 bounded reads over HTTP, made as their owner was killed, were all answered rightly. The limit on waiting peeks was not reached, so that does not test the fix itself.
