# What fills first in the city

Every design for [the city's](city.md) single costs was built, and the whole still missed its goals. This page follows the bottleneck from commit `685fb724`.

The machine was a 32-core Xeon virtual one. Four nodes and the driver had eight of its cores, with folders in memory and `quick` builds. The other cores had a load of 60 to 300.
An event cost 110 to 130 µs here, where [a quiet EPYC](against-0.3.0.md#again-at-02a30da1) takes 75 to 85. So 10,000 events a second fill a node's thread, and only shares and ratios carry over.

## Why requests are refused

| Cause | Evidence | Outcome |
|---|---|---|
| The director takes a node for a slow machine | A fill is a closed loop, so its whole window piles up at whichever node is a little slower. That node lent two to all four of its shards in four fills of eleven. The other three were then full, and the full shape refused 28 and 29%. It happened once under steady load too. | A loan now needs room on the borrower's thread (`directory/slow.rs`). |
| A call two deep holds its object | At half size and half rate, the full shape's only errors were at the busiest guilds: 0.7% of all requests. A hold lasts about 60 ms, and the busiest guild gets 150 events a second at the full rate. | **Open.** It needs [depth](building-reaches.md#depth-which-is-not-merged). |
| The node's thread is full | See below | **Open** |

## What makes the tail

We looked for long steps in three profiles of 1,999 or 599 samples a second, as runs of samples with the same callers. No collection of a Luau heap, load of a script or snapshot held a core for over 10 ms.
The longest runs were 12 ms, in system calls. So the tail is the number of beats that a request needs, times a beat that stretches as the node fills.
With nodes 45% busy the medians are 8 ms for a read, 31 for a call and 60 for two calls. At 80% they are 11, 43 and 80, and each p99 is about twice that.

## Where the time goes

This is `frozen` at 24,000 events a second, from 57,000 stacks. The full shape at half size had the same rows, to within four points.

| Part | Share |
|---|---|
| Sockets in the kernel, and the switch | 21% |
| Handlers that wait, outside Luau. They are about a fifth of the events, reads that miss included. | 15%, of which finding their reaches has 4 |
| Luau, with its calls to the owner | 10% |
| Other requests' first turns, outside Luau | 9% |
| Decoding, admitting, and peers' messages | 10% |
| Releasing outputs, and replicas' updates | 5% |
| The log, with its writes | 7% |
| Timers and watches, outside Luau | 5% |
| Loading ahead | 4% |
| Huge pages and snapshots | 4%. They have 12% in the first 15 s of a load, and 1 to 2% between later bursts of snapshots. |
| The rest | 10% |

No function has over 2.2%, apart from `memmove` and the kernel's wake-ups. **The shares hardly change with the rate, but the cost does:** 230 µs an event at 8,000 a second, 165 at 16,000 and 131 at 24,000.
A beat has only 6 to 30 events, of twenty kinds, so most code runs once and [cold](cost-of-a-beat.md). A copy of the program's code in huge pages was tried again, and was 8% worse in one pair.

**The floor.** At 40,000 events a second the simulated nodes take 73,000 instructions an event. The 172,800 of `scripts/count city` are at 2,000 a second, where steps weigh more.
Warm, at two instructions a cycle, that is 13 µs, and a packet each way is 12 more. Three times 0.3.0's answers would be 38 to 56 µs on the quiet machine.
So the goal lies above the floor, but what stands in between is cold code. A longer beat would warm it, and would break the limit on waits.

## What changed

| Change | Before | After |
|---|---|---|
| A walk for a reach does not follow a helper that only computes (`reach/helpers.rs`). One trial with unknown arguments shows that, once for each loaded script. If a name is then missing, the walk is repeated in full. | 2.7 and 3.4% of the CPU, and 78,000 instructions a walk | 1.1 and 1.3% |
| A load reads the bytecode for assignments to module variables only if a function shares a variable | 1.0 and 1.5% for all loads, of which this was a third | 0.8 and 0.9% |
| A timer's [milestone](marked-ticks.md) waits for the next entry. One tick in 256 had made a commit of nearly every batch. | An idle tick: 5.3 and 5.4 µs; 3.3 bytes | 3.6 and 3.7 µs; 1.5 bytes |

Remembering a whole walk was not built. Its result names ids that come from the handler's registers, so each would need a guard.

## A failover

Even at 8,000 events a second, with nodes 45% busy, a pause of one node made requests wait 1.7 s, and 227 were refused. The new owners served after 0.3 s. They then had work for everything that exists, and it stood in the same round as clients' requests.

| Work after one fault | Now |
|---|---|
| By calculation 7,000 listeners get `_missed`, and each fetches its source | A step tells one in 256 of the untold gaps, and none while the node has an inherited backlog. An emit brings its own gap at once. |
| Each inherited watcher is queued twice, and its script is read, to find that nothing has changed | A watcher that has been told the newest version, and of no loss, is not queued |
| The shard lists its scripts to four members, follows their homes, and pins its watches | These *patient* chores wait while the backlog lasts, for 0.8 s at most |
| The operator's queue has every avatar's work, and got one turn of 0.5 ms to a round of thousands. Moves waited longest. | The heavy round repeats until it has had half as much time as the light one |

| Build, one run each | Longest wait, ms | Errors |
|---|---|---|
| `685fb724` | 1,694 | 227 |
| With the first two rows | 909 | None |
| With all four, where the chores waited for a long round of queues, 50 ms at a time | 1,131 | None |
| With all four, as built | 1,001 | None |
| `685fb724` again, 45 minutes later | 1,041 | None |
| `0634cfc6`, in the run before that | **638** | None |
| `0634cfc6` under `world`, at 40,000 a second from 200 clients, which takes as much CPU | 348 | None |

The host's speed differed between runs, and only the last three are in turn. They give **1.8 times the wait under `world`, which misses 1.5.** The last two changes have no gain that these runs show by themselves.
The heir that gets two shards was still full for most of a second in the slower runs: setting them up takes 45 ms, their chores 60, and cold scripts, late ticks and gaps about 200.

## The whole, against 0.3.0

`0634cfc6` took turns with 0.3.0 at 40,000 events a second, for 10 s after 15 s of warming up. Its driver drove both. No run had a wrong answer or lost an item.

| | `frozen` | `frozen` on 0.3.0 | The full shape |
|---|---|---|---|
| Answers a second for each core | 12,446 / 10,350 / 10,795 | 5,736 / 4,676 / 5,520 | 9,141 / 8,222 / 8,628 |
| Errors, % | 0 / 0.49 / 2.4 | 46 / 58 / 43 | 6.2 / 10 / 8 |
| Median, ms | 16 / 28 / 39 | 199 / - / 181 | 42 / 54 / 44 |
| p99 of `read`, ms | 22 / 208 / - | - / - / - | - / - / - |
| p99 of `call`, ms | 72 / 455 / - | - / - / - | - / - / - |
| p99 of `two-calls`, ms | 150 / 782 / - | - / - / - | - / - / - |
| p99 of `two-deep`, ms | 406 / - / - | - / - / - | - / - / - |

A dash means that too many requests failed for that figure. The ratios are **2.17, 2.21 and 1.96, which miss 3.** 0.3.0 was far past its limit and lent shards in each run, which flatters them.
Only the first run of `frozen` had no error, and none kept every limit on waits. The full shape refused 28 and 29% at `685fb724`, and still refuses 6 to 10%.

The full shape sent 840 MB between machines in its first run, and `frozen` 390. The difference is probably snapshots, which hold the scripts and which all shards make at about the same time after a fill.
Near saturation, that and the director's loans for heat caused the refusals that were not at guilds. Neither was mended.

## Each cost again

These are single runs of `0634cfc6`, or of a build that has the changes above and lacks others' later ones. Ticks had the eight cores. The rest had four cores that builds shared, so their times are rough.

| Case | Result | Aim |
|---|---|---|
| 100,000 scripts of 4 KB, at 20,000 events a second | 2.04 GB; 35.6 µs against 28.0 with 250, or 1.27 times | **Just missed:** 2 GB; 1.25 times |
| A million small scripts | All deploy. The cluster has 2.7 GB, and idles at 1% of a core a node. | Under 5% |
| 20,000 creators against 20 | 1.16 times the CPU, and 1.77 times the memory | **Missed** for memory: 1.25 times |
| A read of a 4 KB avatar that moves | 66 µs and 700 bytes | **Missed** for time: 20 µs; 1 KB |
| A fresh read of an unchanged 60 KB object | 368 bytes | 1 KB |
| Ten warm reads at 4 KB and at 60 KB, against tiny objects | 274 and 290 µs against 285, which is within the noise | 1 µs more for each |
| A tick that changes nothing; one that changes a field | 3.7 µs and 1.5 bytes; 7.1 µs | **Missed:** 1.5 µs and none; 4 µs |
| 200,000 idle watches on four nodes | 0.02 of each node's core, where none take 0.01 | 0.05 in all. The reading is too coarse to say. |
| 500 clients against 2, three pairs | 1.71, 1.67 and 1.36 times | **Missed:** 1.5 times |
| 400,000 idle objects against 40,000, with their scripts, creators, watches and timers | 29.5 and 34.3 µs an event against 25.5 and 25.0, in turn and just after the fill | **Missed** in the second: a fifth more. [Side by side](city.md#what-timers-and-warming-gave-it) it was 3%. |

A million tokens, a region's resumed stream and the first `pairs` loop were not measured again, and their code was not changed here.

## Checks

Seeds 42000001 to 42000500 hold every promise.

| Planted mistake | Found by |
|---|---|
| A helper counts as one that only computes, whatever its trial has used | `generated_handlers_stay_within_their_reaches`, and two tests of cases |
| A load never looks for assignments | `changing_a_module_variable_is_refused_at_deploy`, which had no case for a load before |
| A timer's record is left out after a milestone | `marks_stand_for_the_ticks_that_were_taken_and_for_no_others`, and four stories of marked ticks |
| A watcher that has heard of a loss is not queued for the same version | `a_watch_is_told_of_a_loss_whenever_its_bound_runs_out` |
| All gaps are told at once | `a_failovers_gaps_are_told_a_few_at_a_time`. Its first form sent an event just when the gaps were told, and passed. |

The five were planted in one build. No test shows that a patient chore waits, or that an emit brings its gap ahead of the others.
