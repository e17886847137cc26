# What the simulator could not see

## The problem

Version 0.1.0 passed over 200,000 seeds while a bank written the ordinary way paid twice on a double click. The seeds had
three blind spots. Their one script kept only flat fields and put every call in a `pcall`. The checkers accepted every
refusal: with all clients' transfers refused, 60 seeds passed. And no run came near a queue's limit or read a real clock.

## Judging natural scripts

Half of the seeds now write shops' handlers as Luau, and `serial` runs the same lines on a plain model. It was written from
the rules of turns, without reading their implementation. The model needs the order in which turns committed.

| Way to learn the order | Why or why not |
|---|---|
| Search for an order that explains the answers | A storm leaves many answers unknown, so all 50 visits can be concurrent. A failure would say only that no order fits. Not built. |
| A log in the shop's own state | Every handler would read one shared field and so run again, which hides a missed conflict on a nested path. Not built. |
| The answer's version | Errors, timeouts, sends and timers have none. Not built. |
| **A send for each turn** | Sends arrive in order, if and only if their turn stands, and touch no state. They survive a restore too. |

A handler sends nothing until its first change, or a sleep could never be free of effects. Turns that send nothing are
placed by a search, which is linear: some state within the request's time must give what they saw.

On the turn logic of `5364db3` (built at `0a7d3ec`), seeds 1 to 2,000, of which about 1,000 have shops. Seed numbers here
and below are those of the build named.

| First complaint of a seed | Seeds | First |
|---|---|---|
| Another handler ran inside a turn | 298 | 11 |
| A handler saw what no serial order gives | 191 | 14 |
| `overloaded`, `refused` or `stale` after an effect | 58 | 22 |
| Part of a failed turn stands | 56 | 31 |
| `conflict` with no rival | 52 | 19 |
| A trade, or its price, disagrees with its turn | 27 | 45 |
| An update is lost across a sleep or an effect | 20 | 80 |
| `world.read(self.id)` misses the handler's change | 9 | 147 |
| Any failure of `serial`, first or not | **877** | 3 |
| `age` or `readers`, once a watch's handler could be overtaken | **382** | 2 |

The old checkers were right about the last row all along: the workload had never made a watch's handler run again.

It then found these in the new rules, before or soon after they landed:

| Bug | Checker | How often |
|---|---|---|
| A timer's paused handler committed after a rival had set the timer again | `timers` | 38 in 1,000 |
| `world.read(self.id)` lifted the guard on every top-level field | `serial` | 4 in 1,000 |
| Replacing a table dropped the guards on the paths inside it | `serial` | 1 in 3,000 |
| A tick that had given way was followed at once by a missed one (`dd1981f`) | `timers` | 4 in 3,000 |
| A second run gave one read the timeout of another | `service` | 2 in 8,000 |
| A `world.all` with a change and a read that is never warm ran again 1,000 times, with no rival | `errors` | 1 in 8,000 |
| The same with a sleep in another branch, which reset the first fix's count (`fa88eb7`) | `progress` | 1 in 5,000 |
| After three drops in a row, a timer that had been put off ran all the same | `timers` | 1 in 4,000 |

The new rules made three checkers looser. `age` dates a fresh read from the earliest moment at which its turn can have
begun, unless an effect came before it. `isolation` lets a request wait behind its sender's paused handler, as does
`service`. `backups` lets several timers of one object be paused at once.

## Requiring service

Two ways were built, and both are kept. `service` judges calm seeds, where a refusal needs a cause in the plan. `errands`
ends every seed with one request and script call of each kind on the healed world, where the right outcome is known.
Each bug below was planted alone in `f108f3d`. The counts are failing seeds among the first 60.

| Always refused | `errands` | `service` |
|---|---|---|
| Clients' transfers | 60 | 3 |
| Scripts' writes; calls; trades; counts; locks; events with an offer | 60 each | 2 or 3 each |
| Keyed writes | 55 | 3 |
| Transfers that take, as `insufficient` | 60 | 0 |
| Guarded writes; burns; deletes, as `conflict` | 60 each | 0 |
| Transfers, but only after a shard's second failover | 48 | 0 |

Refused rollbacks and histories failed `errands` in seed 1. Errands alone would do for all of these, but they meet no rival.
Refusing one read in 50 while a trade is open escaped them, and failed `isolation` in seed 36. That checker had a hole: a
trade that was refused at once counted as having lost to rivals. It must now have waited its whole time.

`service` was first too strict in one way. A peek at items, in a dense calm run, waited 582 ms behind trades and got
`stale`, which the documents allow. Such a read is now excused once it has waited longer than its bound.

## Small capacities, and a clock

Nineteen constants became one `Capacities` value, and a quarter of the seeds shrink about a third of them. The stopwatch
that ends slices on a server now leaps in one step of eight. Small capacities found three bugs in the released code:

| Bug | Checker | How often |
|---|---|---|
| After a failover, a session that was full of later outcomes never took its oldest request (`447ae3b`) | `errors` | 8 in 1,000, with the next |
| A later request passed one that a full session had dropped, which then got `expired` (`447ae3b`) | `errors` | |
| Letters from before a split were never delivered once their session was full | `progress` | 1 in 3,000 |

The first fix left 7 seeds in 3,000 timing out, because a client resends a dropped request ever more slowly. The owner now
asks for it as soon as there is room. The stopwatch has found no real bug so far.

| Planted in `f108f3d` | First failing seed | Caught by |
|---|---|---|
| A failed `_init` counts as done | 4 | `init`, `errors` |
| Ticks overlap | 5 | `timers` |
| A failover shifts the beat (139 of 2,000 seeds before `89fcb78`) | 11 | `phase` |
| A full window of letters skips one | 15 | `errors` |
| A crowded object votes yes without looking | 45 | a panic in the ledger |
| A queue whose turn ends by the clock is not listed again | 116 | `progress` |
| A full session lets later requests pass; or keeps out its oldest | 260 | `errors` |
| While the log is full, a write or call passes a send that must wait | **none in 1,200** | nothing: no rule orders a call after a send |

## Sweeps

Each build took new seeds. Other work was landing meanwhile, so each row judges a different core.

| Build | First seed | Seeds | Failed | Beyond the tables above |
|---|---|---|---|---|
| `dd1981f` | 200,000 | 8,000 | 8 | Two were the checkers', and one a delay like that of seed 900,233 below |
| `e25363e` | 300,000 | 4,000 | 1 | |
| `1533d2a` | 400,000 | 4,000 | 1 | |
| `ba2268f` | 500,000 | 3,000 | 2 | A switch lost frames to a client with no reset; and a false alarm of `contract` |
| About `ffbf439` | 600,000 | 4,000 | 1 | A splitting owner made no snapshot for the member that its split needed, so the shard stayed down (`9a41b1d`) |
| `9a41b1d` | 700,000 | 5,000 | 1 | |
| `1d8dd84` | 1,000,000 | 5,000 | 1 | The first of those below |

None of these sweeps showed a wrong answer that another found at 2 seeds in 3,000: a fresh read after a trade that took
over an earlier run's view (`f7e284f`). A few thousand clean seeds prove little.

Seed 1,003,094 on `1d8dd84` failed `age`: a view said 15 ms when the script saw the time, and 31 was true. A print in the
meter showed a turn that resumed with the view, was charged a leap of the clock, and gave way at its first safepoint. The
meter let one safepoint pass after an answer, but only if the read had not waited, only once in a slice, and as an amount
of cost, which the next reading of the clock could use up. It now counts safepoints, from the one place that pushes views.
A run of reads with no other safepoint between them must still give way, and does after 2 ms, just after one of them.

These failures are open, and no checker was loosened for them. The four with eight million came from 22,000 seeds on `6ec6151`.

- **Seed 8,214,527, `age`.** A watch's handler gave way at its very first safepoint, so its view aged 5 ms before any of it ran. That is
  mended. The seed still fails: the handler now reads the clock at once, with a true age, and gives way before it reads it again, and
  the checker dates a view from that second reading. For a watch, the first is the moment that the promise names.
- **Seed 8,206,641, `watches`.** The last change reached the watcher's node 75 µs before the observing client's request to follow the
  watcher did, so its emit would have had no one to go to. The runner should wait for its follows before it makes that change.
- **Seeds 8,216,491 and 8,220,814, `isolation`.** A fresh read waited 701 ms and a write 430. Neither has been traced.
- **Seed 900,233 on about `1d8dd84`, with only calm and one-victim runs drawn, `isolation`.** A client's read waited 420 ms,
  probably behind its own handler, whose `world.all` of two trades had changed no state.

`isolation` once waived a script's write wholly if the plan held a send from its object to a handler that might pause with
changes. Now the sender's diary must show that send before the write, and the bound counts from the handler's last mark.
It has no exemption for a wait behind a handler that yields in its first run, which must keep its place. That may yet fail a seed.

The grid had raised what `isolation` and `service` allow an unhindered step from 10 link delays to 12, or 24 with hops.
Counting the legs gives 10 and 14 (`1d8dd84`), and no seed has needed more.
