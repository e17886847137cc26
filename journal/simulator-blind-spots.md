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
`service`. `backups` lets several timers of one object be paused at once. That was a mistake: see [Strict again](#strict-again).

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

The grid had raised what `isolation` and `service` allow an unhindered step from 10 link delays to 12, or 24 with hops.
Counting the legs gives 10 and 14 (`1d8dd84`), and no seed has needed more.

## Strict again

An audit of `76422ca` ran the earlier checkers on the newer core. The looser `age` and `isolation` had hidden real faults: a
second run that counted one gem on both sides, and bystanders that waited behind a paused handler until they timed out. An old
`insufficient` that was acted on after a restock had no checker at all. Each has a story now, in `claims.rs`, `turns.rs` and `lines.rs`.

The hard one was `age`. A second run may keep a fresh read, and a run that was undone leaves nothing that a script can report.

| Date a fresh read from | Result |
|---|---|
| The last run's call | Forbids a reuse that the rules allow: 104 of 1,000 seeds failed on `76422ca` |
| The earliest that its turn can have begun | Excused reads that had no second run. A planted bug failed 1 of 600 seeds |
| The time that the core keeps for the read | Would follow the core into the same bug. Not built |
| A fetch seen on the wire | Another reader's fetch would excuse it. Not built |
| **An undone run's call, noted as the script made it** | The same kind of bug fails 23 of 200 seeds |

The node notes calls only for a driver that asks, so a server pays one branch for each call. The record alone would still pass the
gem, so the read must also be as new as the diary that its run had marked. With the reuse planted again, that fails 4 of the 200 default seeds.
`service` now dates a deadline by the same record.

| Check | Had excused | Now |
|---|---|---|
| `isolation` | A wait behind the sender's paused handler, or its sends | Neither |
| `handlers` | Any skipped send, if outboxes were small | One that raised `overloaded`, or whose notes reached no one |
| `backups` | One missing timer for each suspended handler; a market's goods | Each alarm is a timer, a retry or its own handler. Markets balance, in the harness too |
| `keys` | A `stale` beside another outcome | Nothing |
| `errors` | A failed `_init` on any object that comes and goes | One that was planned to fail |
| `order` | Events after any deploy, or after any sent handler that waits | Until the upgrade has shown, or that handler has closed |
| The harness's `progress` | Any `partial` | One whose inner error has a cause |

`progress` keeps its longer gap between nudges. It is 1 s for up to 76 shards, so it changes no usual seed. With 1 s throughout,
seed 3 on 72 nodes never came to rest, and with the longer gap it did. A nudge puts off a client's report, which waits 10 ms for each shard.

| Open seeds | Cause | Mended by |
|---|---|---|
| 1,959, 9,210,288 | A script's write timed out behind its object's sends | Sends have a line of their own |
| 3,506, 8,216,491, 8,220,814, 9,101,980, 9,217,293 | A handler that yielded held up its client's plain requests | It holds up only its avatar's events |
| 8,214,527 | `age` dated a watch's view from the handler's second look at the clock | It uses the first |
| 8,206,641 | The runner counted a follower's events, and two views of one object stood in for another's first | It waits for a view of each |
| 900,233 | Probably the second row's. Its build was not recorded | |

These numbers draw other runs today, so their passing shows nothing. The first two causes have stories in `lines.rs`.

### Planted bugs that had survived

Each was planted again in `626b20c`.

| Bug | Caught by |
|---|---|
| A fresh read takes any view since its handler's first read | `a_fresh_read_takes_no_view_from_before_its_call…`, and `age` from seed 4 |
| Watermarks leave before updates; or before a resting topic's | `a_watermark_follows_every_saved_change…`. It drives one owner's feeds, since a long rest needs 2,000 subscribers |
| A watermark counts before the updates in its batch | `a_peek_that_waited_with_an_update_and_a_watermark…` |
| A copy is caught up once it hears an owner | `a_member_is_not_caught_up_until…` |
| A member may vote once it hears an owner | `a_member_that_heard_the_owner_and_never_caught_up…` |

The last test holds the guard to its rule, and shows no lost write. With one bad disk we found no history that loses one: two
quorums of three in four share two members, and one of them remembers.
