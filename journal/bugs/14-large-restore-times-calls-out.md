# Bug 14: a large restore made calls time out

**How it showed.** With 1.5 million timers in the backup, 40 of 100 handlers that called another object got `timeout`, with no fault.

**Cause.** Objects are started one by one, over seconds. One that had started ran, and its deadlines counted, while the one that it
called was still dormant.

**Fix.** A shard's clock stands still while it has the mark of a restore, through failovers too. Waits and timers count from when every
object has started. Waking each shard with one request was considered: that would hold the core for as long as the shard is large, and
in slices it would leave the same gap, only shorter.

**Test.** `no_call_times_out_however_far_apart_a_restore_starts_its_objects` in `crates/sim/tests/stories/whole_restores.rs`.

**Cost.** In a cluster whose restore has stopped, no timer fires. Such a cluster already had to be replaced.

An independent review killed nodes during a restore of 150,000 objects, which held.
