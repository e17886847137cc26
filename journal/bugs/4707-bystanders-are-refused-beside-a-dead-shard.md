# Bug 4707: healthy requests are refused while a shard stays down

**Fixed.** The history check found it, in `down` with seed 4042. Of 18,212 requests that needed no failed node, 24 got `overloaded`.

**Cause.** No queue was full. An object's line refuses a newcomer that it would not serve in time, by its length and its pace, and handlers that waited for the failed shard were in both.
They counted as ahead of a newcomer, who would in fact pass them. And since the line was never empty, the quiet time between two healthy events counted as the time that one had taken.

**Fix.** A handler that waits for a letter to a shard that is down is neither in a line's length nor in its pace (`running/gate/line.rs`). The line already let later ones pass it.
The first try left out the waiters of every overdue letter, which was [bug 5302](5302-a-line-behind-a-slow-leaf-stops-refusing.md).

**Test.** `those_who_wait_for_a_shard_that_stays_down_get_no_bystander_refused` in `stories/outages.rs`. Without the fix, 11 of one seed's 503 bystanders were refused. With it, 30 seeds had none.

**What is left.** A shard counts as down after 2 s of silence, so those who began to wait before then still count. All such handlers still count towards their creator's memory.
