# Bug 4000: an owner that was deposed unawares ended a lapse, and writes were lost

**Fixed.** A tester of the log showed it on real processes. 0.2.0 loses the same writes.

Among four, late answers kept the owner X in office while it was cut off. P stalled, and its twin elected an owner with A and B, acknowledged 20 writes and ended. P woke beside X, and A started on an old disk.

**Cause.** P's [lapse](../lapses.md) ended once it had caught up with an owner, and X had never doubted P's boot. X also counted P as one of the two witnesses that let A rejoin. Elections knew of lapses, and owners did not.

**Fix.** An owner doubts a peer that has not answered for a second, as it does a new boot. It goes by the age of the stamp that was echoed, so late answers hide no gap. Until witnesses have confirmed the reign since its return, the peer
may not rejoin, and is a witness only beside two others. A member also gives no vote to a request from before its silence, and drops a vote that had yet to leave.

| Weighed | Why not |
|---|---|
| A lapsed member notes no roll until a quorum has answered it | One that has missed two replacements asks members that have left, and would stay out for good |
| Only an owner with a lease lets members rejoin | A bare quorum needs its restarted member for the lease, and slow links never give one |
| An owner ignores such a peer | A stall of every node would depose every owner |

**Wrong tries.** Answers to the repeated roll call counted as signs of life, so an owner with no quorum stayed in office, and eight tests failed.
An election by every member excused its voters from doubt at any time in the reign. That lost entries in 20 of about 9,000 aimed seeds, and the excuse now ends once there are witnesses.
A voter's silence was first counted from its vote, so an election that waited a second for a slow disk made the quick voters lapse, and a tester's shards never served. The next try doubted it only after a gap in its messages, which lost writes ([bug 5000](5000-a-voter-lapses-with-no-gap.md)).
An owner that had joined while a member was down never heard it again after its first second, and kept it out (seed 103004526). A member now greets an owner that it cannot follow yet.

**Cost.** A lapse ends a heartbeat or two later. If one of four is dead and another restarts, the third must not fall silent for a second before that one has rejoined, as [bug 2006](2006-lapses-stop-a-bare-quorum.md) already says.

**Tests.** `an_owner_that_was_deposed_unawares_renews_no_proof_and_lets_no_one_rejoin` in `crates/log/tests/log/twins.rs`, and `wake_a_twin_beside_a_deposed_owner` in `aimed.rs`.
