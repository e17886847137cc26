# Bug 4302: buyers who were refused ran again until they got `conflict`

**Fixed.** The simulator found it (seed 101005108 on db3fe5cb). Two handlers asked one shard for their trades 400 times in 25 s, long after the last fault. One then failed with "other handlers kept changing what this one had read".

**Cause.** [Bug 1309](1309-drafts-hold-the-gate-for-a-failed-shard.md)'s fix marks a shard as overdue until it answers a draft, and no draft keeps the gate for such a shard. A refusal did not count as an answer, since it replaces the wait that names the shard.
So each of the two took the gate, which outdated the other, and let go at once. Each had also taken the time, so its next run could not use the old refusal.

**Fix.** A refusal ends the mark too. A vote that only says that the items are busy does not, since they may be held for a failed shard.

**Cost.** None.

**Test.** `buyers_who_are_refused_do_not_outdate_each_other_for_ever_once_their_shard_has_been_late`, in `crates/sim/tests/stories/votes.rs`.
