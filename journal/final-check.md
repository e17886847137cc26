# The last check of the promises

The promises were listed afresh from the documents, compared with what the fault harness and the simulator check, and
checked again on the final code, `8bdbded`. The check found six bugs, which are fixed. Three seeds still fail. None of those
loses or repeats a change.

## On the final code

| Check | Size | Result |
|---|---|---|
| Harness, one machine, 5 nodes, every kind of fault (seed 9401) | 397,881 requests, 36 faults | All 20 checkers held |
| The same on 9 nodes with `--rtt-ms 40 --cell-size 3` (seed 9402) | 156,595 requests, 36 faults | Held |
| Harness, ten machines in two sites and three cells: TLS, 40 ms, 1% loss, wrong wall clocks, power cuts, partitions and pauses (seed 9302) | 235,028 requests, 16 faults | Held |
| Simulator, seeds 5,000,000 to 5,099,999 and 7,000,000 to 7,099,999 | 200,000 seeds | **3 failed** |
| The documents, tried over HTTP and the command line | 422 assertions | Held |
| Each kind of call across servers, with one of 9 nodes killed or paused and still down | 683 assertions, set-up included | Held |

`3bb3603` is the same code but for the last fix. It held 1,290,183 more requests through 182 faults, of which 38 were on the
ten machines. The first 100,000 seeds above ran on it too, and the same three failed.

The last two rows were throwaway scripts, and are not among the tests. They covered the interface's example scripts and
workload word for word, the HTTP routes, every error code but `expired` and `overloaded`, the table of roles, the rules for
scripts, most limits on calls, `up` and `cluster.json`, `bench --json`, exit codes, and a restore into a TLS cluster.

## Still failing

| Seed | Checker | What happens | Cause |
|---|---|---|---|
| 5058591 | `progress` | A client's new write gets `expired`, and is not applied. | An idle shard logs no clock. After the whole cluster restarted, its clock went back from 659 s to 7 s. The client had stamped the write with the old reading, which was then outside the 10-minute window. Fixed after this check: an idle shard now logs its clock every minute. On that fix, 4,000 new seeds and the tests passed; the full check was not repeated. |
| 5018270 | `isolation` | A write that needs no failed node takes 265 ms, just after a paused node has woken. | Not found |
| 5023738 | `isolation` | A client's bounded read that needs no failed node gets `stale`. | Not found |

The first needs a shard with no log entry for ten minutes, a new owner that has restarted since, and a client that lived
through it. Scripts' calls and sends carry no such stamp.

## Fixed

| Found by | Bug | Fix |
|---|---|---|
| Seed 6110037 | **A call ran twice.** Its caller timed out while it ran, so its outcome was dropped, and nothing was logged in its place. After a failover, a late copy was taken as new. | `8bdbded` |
| Seed 4111000 | **A handler that had had an effect did not finish.** A burn that had waited for a verdict changed the object between two slices of a turn. | `3bb3603` |
| Seed 4047583 | Refusals and aborts went to a dead owner for as long as it stayed down, so trades timed out and reservations stood. On real processes, 64 of the 683 assertions failed before the fix. | `b6422bd` |
| Seed 4012467 | A client could not find an owner that was being replaced by a dead node, for 30 s. | `d91b388` |
| Seeds 4042650 and 4057744 | A founder with an emptied disk never became ready once the other founders had been drained. | `41498e9` |
| By HTTP | A revoked token's idle stream stayed open, though it showed nothing more. | `78da2e3` |

Each has a test but `41498e9`. The stories for the first four were seen to fail with their fixes turned off. Seed 4099858, in
which replicas never lapsed, failed on `b6422bd` and was not traced. It looks like the loop between relays that `d4d532a` ended.

## Not checked

- A caller's key was not followed for 24 hours on real processes, nor any node-made key to its `expired`. One still gave its
  true outcome after 260 s and a restart, although the limits say 3 minutes.
- Overload, the limits on queues, memory and connections, the console and the Python client were left to their own tests.
- The harness's proxies force TCP, so datagrams could be used only on the ten machines. Their use there was not counted.
- The workload in the interface's example names an avatar that it never makes. It answers `not_found` until `a-7` exists.

## Wrong guesses

- **That a clean sweep means a clean build.** The call that ran twice came once in 243,000 seeds on builds that had the bug.
  More bugs that rare are likely.
- **That faults which heal are enough.** The harness brings a dead node back within seconds, and it then redirects what was
  sent to it. That hid `b6422bd`, which one `kill -9` shows.
- **That a seed which passes after a fix proves the fix.** Any change sends a seed another way. Two of the new stories also
  passed without their fixes at first, and were tightened.
- **Three alarms were the scripts' own mistakes.** An emit that no one follows is no effect, nor is a write of an equal
  value, so both handlers rightly started again and no update was lost. And a bounded read may miss an object that was made
  within its bound.
