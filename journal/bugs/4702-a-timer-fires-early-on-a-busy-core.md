# Bug 4702: a timer fired some milliseconds early on a busy core

**Fixed.** The tester who checks a record against every promise saw one 6 ms early by `world.now()`. Pausing the nodes many times a second made it up to 9 ms.

**Cause.** A turn read the steady clock, and then the wall clock. If the thread was stopped in between, the handler saw a later time than its timer was set from.

**Fix.** The two are read together, and again if that took over half a millisecond (`clock::both`). A turn is the only place that pairs them.

**Test.** `both_clocks_show_one_moment_wherever_the_thread_is_stopped` in `crates/server/src/clock.rs`. The simulator gives a node both times itself, so it cannot see this.
The tester's script showed 9 ms before the fix, and 0 ms in two runs after it.

**Cost.** One more reading of the clock in each turn.
