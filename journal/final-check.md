# The last check of the promises

The promises were listed afresh from the documents, and compared with what the fault harness checks. The gaps were closed,
the harness ran while the code was still changing, and the whole check was then repeated on the final code, `4810571`.
No run of the product within its assumptions lost or repeated a change.

## On the final code

[Promises](../docs/promises.md#safety) has the harness's runs with their commands. Each ran once, with a new seed.

| Check | Size | Result |
|---|---|---|
| Harness, one machine: six runs, and 10 restores of their backups | 5,445,940 requests, 341 faults | Held |
| Harness, ten machines: two runs | 962,371 requests, 33 faults | Held |
| Growing from 8 nodes to 32, and a rolling restart | 5,000 requests a second, and 36,510 of the harness's | Held, with no error |
| One node heated with 20,000 writes a second. Two of its shards moved, and it was killed as the second move began | 660,533 of the harness's requests | Held. The writes got no error, and waited 350 ms at most |
| Six restores of 200,000 objects, each during a fault: a kill, a pause, two kills, a blackout or an emptied disk | | All finished, and a new backup had the same objects |
| Simulator, seeds 29,000,000 to 29,099,999 | 100,000 seeds | One failed `isolation`, whose rule was then corrected: see [the simulator](simulator.md) |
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

Three alarms were the check's own mistakes. [The harness's journal](fault-harness.md#where-the-harness-was-wrong) has them.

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
