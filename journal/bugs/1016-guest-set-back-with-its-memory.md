# Bug 1016: a guest that is set back with its memory votes with an old log

**Fixed where the hypervisor has a generation counter.** Elsewhere it is an assumption of the promises. A tester of disks read it beside [bug 1002](1002-woken-twin-votes.md), and the log's simulator showed it. It was not tried on a real guest.

One of five voters was snapshotted with its memory. A zone of two was cut off, and writes were acknowledged. The two other holders stopped, the guest was set back, and it elected an owner with the zone.
An owner needed no other fault: it proposed again in the places of entries that it had forgotten, and its copy then passed for the others'.

**Cause.** The process kept its boot id, its proof and its term.

**Fix.** If its clock has been put forward, it sees that it has not run, and has no proof until it has asked the others (`group/pauses.rs`). Unless one went on hearing an owner without it, the proof does not hold again while two voters stay unheard, if it was hearing one of them when the pause began.
It goes on as a new boot on an old disk if a peer has seen its clock a second further on, has heard it during that silence, has a stamp of its reign from then, or has its word for an entry that it lacks.

Every owner that leaves office takes what it has not committed out of its own log (`group/withdrawing.rs`). No one has counted on that copy. An owner that wakes sends nothing until it has asked.

**Cost.** Among five, a shard waits if two members fail just as a third pauses ([bug 2006](2006-lapses-stop-a-bare-quorum.md)). A hidden pause of a second counts as a restart. So does a jump of a peer's monotonic clock by that much.
A former owner is sent its own last entries again.

## Tried

| Option | Result |
|---|---|
| A woken owner holds its proposals until the answers are in | Not built. A guest whose clock goes back with it sees no pause, and the answers may not include the one member that has the forgotten entries. |
| A woken owner steps down at once | It deposes every owner after a stall of all nodes, which a test forbids, and also needs a pause to be seen |
| No member's word of a later owner shows a pause to be real | It closes the second case below. A zone's failure at any time in a pause then stops the shard. |
| Nor does it matter who was there as the pause began | It closes both, for a clock that is put forward. Any pause of a second during a zone's outage then stops the shard until an operator acts: 67 of 250 aimed seeds stall, and four tests of promised service fail. |

The last two were taken out. They trade an ordinary fault, which 0.2.0 serves, for a guest that is set back just as its links change sides, and they still miss one whose clock goes back too.

## The hypervisor's counter

Two quorums of three among five can share only the guest. If its memory, disk and clock all go back, the three that are left have the very state and messages of a run in which it paused. So only the hypervisor can tell.
The server maps Linux's VMClock page, and reads its generation counter after each turn's input (`server/src/hypervisor.rs`). If that has changed, the process starts again before it acts on the input.

| Weighed | Why not |
|---|---|
| The log only takes a new boot id | The process would still repeat its random numbers, such as the serials of unique items |
| The node exits, as in the first trial | `host` and `up` restart no node |
| A read of the device in each turn | That is a system call, where the mapping costs one load |
| Compare memory with the disk | Both go back |
| Six voters with quorums of four | Two quorums would share two members, but an owner that is set back would also need a chain of hashes in the log |

`a_node_starts_again_when_its_hypervisor_counts_another_generation` in `crates/cli/tests/node.rs` has a file as the device.

## With no counter

The guest A saves changes with D and E, which B and C never hear of. D and E end, and A is set back among B and C. Only A, D and E ever held a trace of those changes, so the three that are left cannot tell this from a real pause.
Any rule must either serve both or stop both. The shard serves in the two cases where the real pause is an ordinary fault:

- D and E were away when the snapshot was taken, and came back to A alone. That looks like one pause during a zone's outage.
- The others went on without A for 200 ms after the snapshot, and B and C never heard it again. That looks like a zone's failure during a pause.

If the clock goes back too, the guest is in the very state of its snapshot, so it acts as it did then. An owner may then give a member that missed the forgotten entries others in their places.
A guest that is set back by less than a second looks like a busy node, and so can a follower that others heard less than a second before it woke. An owner that crashes after it wakes, before it leaves office, keeps what it proposed.
Restart the node before such a guest gets its network back.

**Tests.** Six in `crates/log/tests/log/twins.rs` have `set_back` in their names. `nor_does_it_with_no_generation_counter` is marked as expected to fail.
