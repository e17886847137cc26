# Bug 630: after a hidden pause, a new reign's check released a peek with too small an age

Found by a sweep of seeds. It is a part of [bug 34](34-hidden-pause.md) that its fix had missed.

**How it showed.** In seed 34000945 of 5595b83c, a machine with two nodes stood still for 1.9 s, with its clock. One node then answered a peek with an age of 62 ms, and missed a version that had been known 0.9 s before the peek was sent.

**Cause.** The other node had owned the object. It did not yet know that it was deposed, and vouched for the replica on the clock that both share. The peek rightly waited for a fetch or a check of that clock.
But its node was deposed too, and then won a shard again. That reign's first check released the peek, though its followers cannot tell of a pause from before it.

**Fix.** A check releases only peeks that came during its reign (`check_peeks`, in `node/clients.rs`). An earlier one waits for its fetch.

**Test.** `a_reign_that_begins_after_a_peek_does_not_vouch_for_its_replica`, in `stories/hidden_pause.rs`. It failed on 7 of its 10 seeds before the fix.

**Cost.** A peek that is waiting for a check when its node loses all its earlier reigns needs the object's owner.

**Not tried.** A deposed neighbour that still vouches after the new reign has begun might mislead a later peek.

**Independent review.** bab7c241 was sent about 103,000 peeks during 106 pauses, kills and joins, with splits, beside 5595b83c under the same faults. None hung, timed out or gave too small an age, and the delays were alike: at most 3.3 s, against 3.2 s.
At a round trip of 40 ms on a busy machine, 489 got `stale`, against 414. In the two runs that recorded bounds, all of those had asked for 50 ms. A pause that hides from the clock was not tried, so this checks the fix's cost and not its effect.
