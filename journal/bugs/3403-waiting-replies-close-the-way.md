# Bug 3403: replies that waited for room held back the results of calls

**Found by** a tester of the second fix of [bug 1403](1403-replies-exhaust-memory.md), which made it.

**How it showed.** One object had 4 MiB of timers' arguments, and asked for 600 large replies. A paid shop of the same creator then called a healthy object in their shard, and got `timeout`.

**Cause.** The outcomes stayed unheard there, and took all of their channel's room.

**The fix.** A send's result may use only half of that room (`running/news.rs`). Until an upgrade from 0.2.0 is finished, nothing can keep results back, so a reply with no room gets `partial`.

**Tests.** `replies_that_wait_for_room_leave_room_for_the_results_of_calls` in `stories/neighbours.rs`.

**Cost.** A burst of large replies is paced sooner.
