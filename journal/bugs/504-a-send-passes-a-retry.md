# Bug 504: a later send passed one that was being retried, if its handler took a lock

Found by an independent tester.

**How it showed.** A board's `post` took a lock, made a fresh read and appended. Post 1 timed out in an outage, and post 2 was sent while it was listed as being retried. The board ended with `[2, 1]`, in 5 of 5 runs.

**Cause.** A lock ends a turn. The retry's handler was logged then, which took its row out of the lane and let the next send go, though it had had no effect and could fail again.

**Fix.** A retried send's handler is not logged until it has an effect or sleeps (`keeps_its_lane`, in `world`'s `owner/redelivery.rs`). Its row stands for it until then, so a new owner or a restore starts it again.

A sleep still lets later sends go, as it does on a first try. Otherwise a handler that polls for a later send's work would stop its lane for ever, after one failure.
A first try holds up later sends for its first turn only, as the manual says, so one that begins with a lock can be passed before it has failed.

**Tests.** `later_sends_wait_for_a_retry_that_takes_a_lock`, which failed before the fix, and `a_retry_that_sleeps_can_wait_for_a_later_send`, in `crates/sim/tests/stories/redelivery.rs`.

**Cost.** A pair's later sends wait for as long as a retry waits for a lock.

**Independent review.** The first case kept its order on 5 of 5 boards. 6,926 sends whose handler locks and often fails each applied once, in four runs on five real nodes with 56 kills and pauses in all, and no lane stayed stuck.
Those runs did not check order.
