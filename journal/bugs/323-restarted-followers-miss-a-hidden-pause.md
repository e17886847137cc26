# Bug 323: followers that had restarted let a hidden pause pass

**How it showed.** In seed 11018336 of 1c91399, a machine was frozen with its clock for 1.5 s. Its script then read a replica that was over 2 s old, with an age of 657 ms, and the turn was saved.

**Cause.** [Bug 34](34-hidden-pause.md)'s fix has an owner step down once two followers show that its clock has lost time. One follower was down, and one had restarted during the pause, so the owner had nothing to compare its clock with.
Only the third showed the loss, and the last two confirmed the step. No one had been elected meanwhile. Two followers that showed the loss over a second apart would have let it pass too.

**Fix.** A follower that has restarted or shown a loss since the last confirmed step cannot vouch for the clock. If such followers are enough to confirm a step, the owner steps down (`log`'s `group/lost_time.rs`).
A new reign trusts no replica from before it.

Counting any two such members was weighed. During a change of members two slow ones could then end each reign as it began.

**Test.** `followers_that_restart_during_a_hidden_pause_vouch_for_no_clock`, in `crates/sim/tests/stories/hidden_pause.rs`. Without the fix all ten of its reads are old.

**Cost.** A shard changes owner if two followers restart with no step confirmed in between. It has had no quorum then, so its owner has usually stepped down already.

**Independent review.** A follower that has only been silent for long misses a pause in the same way, which is [bug 324](324-a-returning-follower-misses-a-hidden-pause.md).
Followers that restarted or paused in turn, for up to 3 s each and as little as 150 ms apart, deposed no owner, and a story now holds that. A reading found no gap during a change of members,
where the rule needs the same two quorums as a confirmation. Seed 11105317 of 857ccc0 was this bug too, with a peek, and its owner now steps down at that moment.
