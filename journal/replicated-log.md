# The replicated log

Each shard needs one owner at a time, three copies of every write, and a new owner within a second of losing one. The
owner must answer reads without a round trip, even if it may be paused at any moment, and one member's disk may come
back old or empty.

## The library

These figures are from the spike that came before the project.

| | CPU for a batch, four replicas | Idle, each group | Notes |
|---|---|---|---|
| raft-rs 0.7.0 | 2.5 µs | 38 µs/s | No I/O. Its lease served stale reads after a pause, and it lost commits after a disk rollback |
| openraft 0.10.2 | 80 µs | 1,260 µs/s | Needs an async runtime, and acknowledges before the leader's sync |

We chose raft-rs, and put five guards around it (`crates/log/src/lib.rs`). We use its `Raft` type directly and never tick
it. Ticks count steps and not time, so they are wrong after a pause; they draw unseeded random numbers; and they wake an idle
node a hundred times a second. Snapshots also travel outside it, in chunks.

## Timing

Heartbeats go out every 75 ms, a lease lasts 250 ms, and a follower's promise 280 ms. Appends carry stamps too, so a
busy group sends few heartbeats. A heartbeat is echoed without waiting for the disk: the promise is kept by the clock and
renewed at every start, so it needs nothing saved. A stall of every disk for 1.5 s therefore costs no lease.

Members campaign in order of preference, 300, 380 and 460 ms after they last heard the owner. From killing the owner to a
new lease, in virtual time, over 2,000 seeds (`FAILOVERS=2000 cargo test -p lanternfall-log next_in_line -- --nocapture`):

| Round trip | Loss | Median | p99 | Worst |
|---|---|---|---|---|
| 2 ms | none | 309 ms | 318 ms | 336 ms |
| 40 ms | none | 443 ms | 518 ms | 532 ms |
| 40 ms | 1% of frames, not resent | 445 ms | 759 ms | 1,204 ms |

In the spike, random timeouts at 40 ms took over a second in 23% of failovers.

**A wrong guess:** that staggering alone is enough. When the last append reached only the third in line, the first could
not win, and the third waited for its turn: over 600 ms. A member that refuses a candidate for its short log now campaigns at once.

Handing a shard back to its preferred owner left it without a lease for 6.6 ms, with a 1 ms round trip and 1 ms syncs.
The preferred member must have answered for 2 s, had no slow write for 3 s, and just have reached a quorum itself.
Without the last check, a node that hears only the owner would be handed the shard and fail to win it, again and again.

## Cost

`cargo bench -p lanternfall-log`, best to worst of five runs, on a shared 32-core machine with a load average of 55. It
counts all four members, with encoding and checksums but no system calls.

| | CPU |
|---|---|
| An entry of 100 bytes | 5.2 to 6.7 µs |
| An entry of 1,000 bytes | 7.9 to 8.4 µs |
| An entry of 16,000 bytes | 14.7 to 16.1 µs |
| An idle second, 16 groups | 0.38 to 0.41 ms |
| A step with nothing to do, one node | 14 ns |
| `holds_lease` | 8 ns |

An idle node with 16 groups and 6 peers sends 79 messages a second. On eight real processes, three idle nodes that we
sampled each woke about 60 times a second and used 0.5% of a core, all told.

## What the tests catch

The log has a simulator of its own (`crates/log/tests/log`). We planted one bug at a time, and ran 500 seeds and the
named tests.

| Planted bug | Seeds that failed | Caught by a named test |
|---|---|---|
| A rebooted follower's progress is kept | 26 | no |
| Followers ignore their promise | 1 | yes |
| No promise after a start | 0 | yes |
| The lease is kept during a handover | 17 | yes |
| Appends are acknowledged before the sync | 1 | yes |
| A new segment's name is not synced | 130 | yes |
| An empty disk is taken for the old member | 427 | yes |
| A member may vote twice for one candidate | 0 | yes |
| The same, and a restarted member does not take others' terms | 0 | yes |
| A parent is not held back for its child's first snapshot | 0 | no |

Random faults were poor at the narrow windows, which is why `guards.rs` exists. We first took the vote-once guard
for a second defence, but a restarted winner can hear out a learner, and then it is the only one
([the simulator](simulator.md) has the history). The bug that nothing caught does remove one of two defences. A child's
first snapshot always goes before its parent's next, and a child that is lost anyway is sent again.

With no bug planted, no seed has shown overlapping leases, a lost entry or diverging copies. The real bugs that seeds found were
all stalls, and are in [replacing-members.md](replacing-members.md).

## A cut that heals in mid-election

One dense seed in 60,000 waited 1,011 ms for a failover after a cut of 329 ms. The heir had moved to a new term, the others
heard their old owner again and renewed their promises, and the heir's term then deposed that owner. No one could vote
for another 280 ms.

We first had the deposed owner name a successor, as it does when it retires. That failed: the old owner has the longest log and the
heir has voted for itself, so no one else can get three votes. The owner now gives up its lease, frees its followers from their
promises (`Resign`), and campaigns at once. In the story for this, the first answer after the heal took 462 ms, and now comes within 400.

## An election that the old owner spoils

A story allows 400 ms after a cut that heals in mid-election. It turned red with an unrelated change, and on 40 other seeds it missed that bound in 24, by up to 71 ms. So it had passed by luck.
A vote does not count if its member has heard the old owner since the trial. The candidate could then never win, and sat out its 200 ms.

The first guess was a lost canvass. Sending it again when the old owner resigned changed almost nothing, since the new votes did not count either.
The candidate now begins a new trial at that moment. The story runs on all 41 seeds, and the longest wait is 285 ms.
