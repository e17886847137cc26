# Bug 546: a deposed owner's late messages put off the election

**How it showed.** Found by a sweep of seeds. In seed 16006854, on 84252f0a, a write waited 1,074 ms for a failover, where the promise is a second.

**Cause.** The owner was cut off for 262 ms, and its links came back one by one. It stepped down at 4,718 ms. Two followers got its old beats only after they had agreed to a trial, and before the election itself.
A follower that has just heard an owner votes for no one until that lease would have ended, so the next owner came 350 ms later.
The owner had asked the next in line to take over, which no promise hinders. But that member had just begun an election in a later term, and ignored it.

**Fix.** An owner that steps down by itself now tells every voter, as one that a rival has deposed always did (`leave_office` in `log`'s `group/election.rs`). The word follows its old beats, and frees each follower from its promise.
It is sent only once the lease has ended for the rest of the term, and counts only for that owner and term.

Taking the old owner's canvass as that word was considered. A canvass may come from a later boot, and comes only after a wait of its own.

**Test.** `the_late_beats_of_an_owner_that_has_stepped_down_put_off_no_election` in `crates/log/tests/log/owners.rs` ends the cut at forty moments. Without the fix, two of them leave the shard with no owner for 480 to 490 ms more.

**Cost.** Three small messages when an owner steps down. The wire is the same.

**Independent review.** Two runs of the black-box history check on real processes had 175,000 requests and 65 faults, most of them cut or stuttering links and pauses. Every check on order, ages and versions held.
The machine was crowded and two checks on bystanders failed in one run, so the runs say nothing about the time of a failover. No disk was stuck.
