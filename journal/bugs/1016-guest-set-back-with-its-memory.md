# Bug 1016: a guest that is set back with its memory votes with an old log

**Partly fixed.** A tester of disks read it beside [bug 1002](1002-woken-twin-votes.md), and the log's simulator showed it. It was not tried on a real guest.

One of five voters was snapshotted with its memory. A zone of two was cut off, and writes were acknowledged. The two other holders stopped, the guest was set back, and it elected an owner with the zone.

**Cause.** The process kept its boot id and its proof.

**Fix.** If its clock has been put forward, it sees that it has not run, and has no proof until it has asked the others (`group/pauses.rs`). Unless one went on hearing an owner without it, the proof does not hold again while two voters stay unheard, if it was hearing one of them when the pause began.
It goes on as a new boot on an old disk if a peer has seen its clock a second further on, has heard it during that silence, or has its word for an entry that it lacks.

**Cost.** Among five, a shard waits if two members fail just as a third pauses ([bug 2006](2006-lapses-stop-a-bare-quorum.md)). A hidden pause of a second counts as a restart. So does a jump of a peer's monotonic clock by that much.

## Left

The guest A saves changes with D and E, which B and C never hear of. D and E end, and A is set back among B and C. Only A, D and E ever held a trace of those changes, so the three that are left cannot tell this from a real pause.
Any rule must either serve both or stop both. The shard serves in the two cases where the real pause is an ordinary fault:

- D and E were away when the snapshot was taken, and came back to A alone. That looks like one pause during a zone's outage.
- The others went on without A for 200 ms after the snapshot, and B and C never heard it again. That looks like a zone's failure during a pause. This case used to wait, which was a way of bug 2006.

A guest that is set back by less than a second looks like a busy node. And an owner that is set back can log new entries in the places of forgotten ones before it has asked anyone, so that its copy differs from the others'.
To hold its proposals until the answers are in should mend that last case, and has not been tried. Restart the node before such a guest gets its network back.

**Tests.** Four in `crates/log/tests/log/twins.rs` have `set_back` in their names. The one for an outage of the same zone is marked as expected to fail, and so is the end of the one for an owner.
