# Bug 1016: a guest that is set back with its memory votes with an old log

**Partly fixed.** A tester of disks read it beside [bug 1002](1002-woken-twin-votes.md), and the log's simulator showed it. It was not tried on a real guest.

One of five voters was snapshotted with its memory. A zone of two was cut off, and writes were acknowledged. The two other holders stopped, the guest was set back, and it elected an owner with the zone.

**Cause.** The process kept its boot id and its proof.

**Fix.** If its clock has been put forward, it sees a silence, and [its proof lapses](../lapses.md). The proof does not hold again while two voters stay unheard, if it was hearing one of them when the silence began.
It goes on as a new boot on an old disk if a peer has seen its clock a second further on, has heard it during that silence, or has its word for an entry that it lacks.

**Cost.** Among five, a shard waits if two members fail while a third is paused, or within 200 ms before. A hidden pause of a second counts as a restart. So does a jump of a peer's monotonic clock by that much.

## Left

The snapshot is taken while some members are away. They come back and save changes with the guest, just as the others lose touch with it. Then they go again, and the guest is set back among those others.

To all three that are left, this run is the same as a pause of one node during an outage of the rest. To refuse it, a shard would have to stop for good at any such pause, until an operator came.
The same goes for a guest that is set back by less than a second. Restart the node before such a guest gets its network back.

**Tests.** Three in `crates/log/tests/log/twins.rs` begin with `a_guest_that_is_set_back`. The one for an outage of the same zone is marked as expected to fail.
