# Bug 1016: a guest that is set back with its memory votes with an old log

**Open.** A tester of disks read it beside [bug 1002](1002-woken-twin-votes.md), and the log's simulator shows it. It was not tried on a real guest.

One of five voters is snapshotted with its memory. A zone of two is cut off, and writes are acknowledged. The two other holders stop, the guest is set back, and it elects an owner with the zone.

**Cause.** The process keeps its boot id and its proof. To itself and to the zone, it looks exactly like one whose machine was paused with its clock, and that one must be able to vote.

**What was considered.** Peers could notice that its clock has gone back, but only those that heard it after the snapshot, and here none of those runs. It could give up its proof whenever its wall clock jumps.
A pause or a step of the clocks on three machines would then stop every shard that has an absent member. Neither was built.

Restart the node before such a guest gets its network back. It is then an old disk like any other.

**Test.** `a_guest_that_is_set_back_with_its_memory_elects_no_one` in `crates/log/tests/log/outdated.rs` is marked as expected to fail.
