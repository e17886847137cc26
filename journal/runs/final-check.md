# The last check of the promises

The promises were listed afresh from the documents, and compared with what the fault harness checks. The gaps were closed,
the harness ran while the code was still changing, and the whole check was then repeated on the final code, `4810571`.
No run of the product within its assumptions lost or repeated a change.

## On the final code

[Another page](harness-runs.md#safety) has the harness's runs with their commands. Each ran once, with a new seed.

| Check | Size | Result |
|---|---|---|
| Harness, one machine: six runs, and 10 restores of their backups | 5,445,940 requests, 341 faults | Held |
| Harness, ten machines: two runs | 962,371 requests, 33 faults | Held |
| Growing from 8 nodes to 32, and a rolling restart | 5,000 requests a second, and 36,510 of the harness's | Held, with no error |
| One node heated with 20,000 writes a second. Two of its shards moved, and it was killed as the second move began | 660,533 of the harness's requests | Held. The writes got no error, and waited 350 ms at most |
| Six restores of 200,000 objects, each during a fault: a kill, a pause, two kills, a blackout or an emptied disk | | All finished, and a new backup had the same objects |
| Simulator, seeds 29,000,000 to 29,099,999 | 100,000 seeds | One failed `isolation`, whose rule was then corrected: see [the simulator](../simulator.md) |
| Simulator, seeds 30,000,000 to 30,299,999, with the same checkers | 300,000 seeds | Held |
| Simulator, seeds 31,000,000 to 31,099,999 on `e0ff716` and 32,000,000 to 32,099,999 on `deb5110`, with the corrected rule | 200,000 seeds | Held |

The hot shards and the restores during faults were throwaway scripts, and are not among the tests. `--restores` passes over
a backup that kept a client's two creations in the other order. None of these runs had one.

## The gaps

| Promised | Was checked by | Now |
|---|---|---|
| All promises, when nodes talk by datagram | Nothing that counted datagrams | `--direct`, in the tests too, and a counter in `/metrics` |
| Joins with TLS | Nothing | The harness names its joiners in the certificate |
| A failed node delays nothing else for as long as it stays down | Faults of 2 or 3 s | `--hold-s` with `carries-on`, and `--abandon` |
| `overloaded` means not done, also through a failover | Overload and faults, but never together | `--furnaces` |
| `expired` only for an old key that a node made | Nothing: any `expired` counted as an unknown fate | `keys`, and a lane that resends such keys at every age |
| A backup is whole, and a restored world goes on | One backup with no faults | `backups` and `restores` |
| Emits are in order unless `missed` | Only that none repeats | `emits` |
| Spawns, `_init`, `world.destroy`, mints and burns | The simulator | `spawns`, and burns that race with swaps |
| Old, empty and corrupt disks | One machine | The ten machines too |

## What it found

Before the final code, 43 recorded runs made 19.7 million requests through about 1,800 faults. They included 36 nodes on one
machine, and on the ten machines ten joins and the drain of a dead founder.

| Bug | Fix |
|---|---|
| A follower got a deposed owner's emits after the new owner's | `9dad135` |
| Under overload, `drain` failed with `overloaded` and drained the node all the same | `a933cf1`, `e8c99fe` |
| A node that restarted with its wall clock set back took 4 to 5 s to be ready | `9fe3c90` |
| A burn of reserved items gets `conflict`, which no document said | The documents |
| A key that a node made outlives its 3 minutes | The documents. The first `expired` came at 185 s, and through faults one still gave its true outcome at 389 s |

The simulator found graver bugs in the same builds, which the harness did not: a view that was older than its `age_ms` after
a long replay, and a false `expired` after an outage of 11 minutes. The harness's replays are short, and so are its outages.

Two more stalls each came once in 235,000 seeds (`e59bda8`). A node with an old map took its own shard's owner for the director,
and never asked for a newer map. And an emptied node that was being drained answered ready while a group still counted on it, so a
second disk was emptied too soon and the shard stayed without an owner.

Three alarms were the check's own mistakes. [The harness's journal](../fault-harness.md#where-the-harness-was-wrong) has them.

## The check before, on `8bdbded`

| Found by | Bug | Fix |
|---|---|---|
| Seed 6110037 | **A call ran twice.** Its caller timed out while it ran, so its outcome was dropped, and nothing was logged in its place. After a failover, a late copy was taken as new. | `8bdbded` |
| Seed 4111000 | **A handler that had had an effect did not finish.** A burn that had waited for a verdict changed the object between two slices of a turn. | `3bb3603` |
| Seed 4047583 | Refusals and aborts went to a dead owner for as long as it stayed down, so trades timed out and reservations stood. On real processes, 64 of the 683 assertions failed before the fix. | `b6422bd` |
| Seed 4012467 | A client could not find an owner that was being replaced by a dead node, for 30 s. | `d91b388` |
| Seeds 4042650 and 4057744 | A founder with an emptied disk never became ready once the other founders had been drained. | `41498e9` |
| By HTTP | A revoked token's idle stream stayed open, though it showed nothing more. | `78da2e3` |

Three of its 200,000 seeds still failed. One was a false `expired` (`f18feb8`), and two were reads that chased their
neighbours' writes (`001397b`). That check also tried the documents over HTTP and the command line, in 1,105 throwaway
assertions, which were not run again.

## Not checked

- A caller's key was not followed for 24 hours on real processes, nor a library client through an outage of ten minutes.
- Hardware clocks never drifted on real processes. Only wall clocks were wrong.
- The harness uses the operator's token. Roles, limits, the console and the Python client are left to their own tests.
- Floods are not recorded, so only the requests beside them are checked.
- `carries-on` was not run on the ten machines' final records. On an earlier one it passed 127,479 of 127,480 requests. The
  other was a read of items that timed out after 700 ms during a backup, which may hold it for 1 s.
- Once, a minute after a 40 s partition had healed, `status` called a live node down. The next four calls did not, and the cause
  was not found.

## Wrong guesses

- **That a clean sweep means a clean build.** The call that ran twice came once in 243,000 seeds on builds that had the bug.
  More bugs that rare are likely.
- **That faults which heal are enough.** A dead node that is back within seconds redirects what was sent to it. That hid
  `b6422bd`, which one `kill -9` shows.
- **That a seed which passes after a fix proves the fix.** Any change sends a seed another way. Two stories also passed
  without their fixes at first, and were tightened.
- **That power cuts were destroying logs.** The damaged files were those that the check had itself just put back, unsynced.
- **That flooding a few objects would move a hot shard.** Seven floods through 90 faults moved none. Steady writes to all
  of one node's shards did.

## A later check, on `9adaad4`

The runs above predate the grid. After the beat, io_uring, early trades and early answers, a model that wrote none of that code listed the
promises from the documents, and wrote its own recorder and checker. They are throwaway scripts, and share nothing with the harness.

Nine machines of two nodes ran in network namespaces on one crowded host, in three rows, with TLS. Six had one core each, so that they
beat. HTTP callers used creator, game and operator tokens, and resent keys late and to two nodes at once. A `bench` workload recorded the Rust
client. The standard mix ran beside them. Shops refused, failed after their trade, changed price, sold out and were redeployed, and some buyers were short.

The 18 kinds of fault killed, paused and cut off nodes, switches and machines, cut links one way, split the cluster, killed everything, and
brought back old and empty disks. In the last two runs a node also joined and was drained. Each run took a backup between or during faults,
restored it into five nodes, resent keys there and checked the state again.

| Build | Requests | Faults | Result |
|---|---|---|---|
| `292cebf`, two trials of the recorder | 3,779 and 57,205 | 2 and 5 | Alarms that were the check's own: an unread record, a wrong rule for one handler, stalls of the recorder, and `stale` at a 20 ms bound taken for a disturbed bystander |
| `292cebf`, two runs | 259,794 and 120,434 | 32 and 14 | Held |
| `5f8500a` | 255,769 | 30 | Held |
| `9adaad4`, once | 265,725 | 36 | Held |

| Promise | Checked on `9adaad4` |
|---|---|
| Saved, exactly once | 115,969 events and 45,792 writes were found once, and 30,864 refused events nowhere. 15,331 resent keys gave one outcome. |
| One order | 255,755 answers agreed with real time, and 45,598 scripts' reads held their own writes. 12,749 watched views never went back. |
| Bounded age | 38,360 replica reads held all that was seen before their age began. |
| All or nothing | 68,785 trades and 7,911 transfers explained every object's items exactly. No item was left held. |
| Isolation | None of 28,589 bystanders' requests failed. Their p99 was 45 to 89 ms by fault, and the longest took 705 ms. No live node or client took 1.2 s longer than its deadline. |
| Handlers one at a time | Replaying 70,062 sales, refunds and restocks showed no oversell, and no counter had a gap. Calls back finished. |
| A client's order | 74,193 pairs of one avatar's events, and 2,219 of sends, kept their order. |
| Backups | The restored world kept the rules on state, over 54,613 requests. |

The counters showed at least 292,089 beats, 31,377 trades begun early, 3,820 offers held early and 20,417 early answers. The recorded client had a
third way in for part of the run. Each of 14 doctored records failed the rules that it should.

It found one bug. Over HTTP, a `timeout` could carry a later try's message, such as "nothing was sent". In one run 9 of 102 such requests had
applied. `0da20be` mended it.

The documents promise less than the design in one place. The design lets a failure reach a script that needs none of the failed server's objects only
through a claim. [Limits on isolation](../../docs/promises.md#what-needs-a-failed-server) lists more ways. The newest is that a purchase sent up to 100 ms after its stall
fails holds up counts of the buyer's items. The bystanders here were reads and writes of fields, which meet none of those ways.

Not checked: power cuts, since a killed process keeps its unsynced writes; delay, loss and drifting clocks; corrupt or full disks; brief keys' expiry;
locks, sleeps, upgrades and scripts' watches; two trades in one turn; and the Rust client's `get`, `peek` and `follow`.
