# Bug 1407: a stranger's arguments filled a creator's share

**Found by** a tester of limits and guards.

**How it showed.** 1,000 sends of 60 KB went to a handler that slept. Its creator's other objects could no longer grow.

**Cause.** A waiting handler's arguments were charged to its own creator.

**The fix.** Another creator's arguments of 2 KiB or more are charged to their sender. The rest of such a handler is still its own creator's, who chose to wait.

**Tests.** `a_strangers_arguments_leave_a_creator_room_to_grow` in `crates/sim/tests/stories/neighbours.rs`.

**Cost.** None.
