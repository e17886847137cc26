# Naming a costly creator and a slow callee

## The problem

An operator's jobs were tried on 7cc21189. Forty objects each sent 4 KB fifty times a second. That raised the nodes' CPU by 0.7 cores, and
`/v1/usage` charged their creator 0.04, since it counts only Luau. No metric named an object or a request, and a logged error had a line but no handler, stack or arguments.

## What a piece of work costs

Most of a message's cost falls on switches, followers and snapshots, in batches with everyone else's. Three ways to charge for it were weighed.

| Way | Result |
|---|---|
| Count Luau alone, as `usage` does | 2% to 7% of the rise in CPU, for the first six loads below |
| Share out the servers' measured CPU by counted work | Not built. Worked out from the first five runs, it gave 1.3 to 3.9 times the rise, because it hands out the fixed cost of steps and packets too. A creator's figure would also move with its neighbours' load. |
| Price the counts | Chosen. It needs no clock, so the simulator runs it too. |

The counts are those of [the queues' meter](fair-shares.md), with letters and reads of other shards added. On top of what its queue is charged, a turn costs 3 µs, a message 2 µs and a logged byte 16 ns.
As in that meter, a request to another creator's object is its sender's traffic, and the host's Luau.

`scripts/measure-top` runs a creator's load for 4 s between two spells without it, beside the standard mix, on eight nodes and four switches. The true cost is the rise in all twelve processes' CPU.
These runs were made after the prices were fixed, on a build without LTO and a host whose other cores were all busy. The mix had 100,000 requests a second and 300,000 objects. It took 2.3 to 3.2 cores from one spell to
the next, so a single rise is good to only about 0.3.

| Load, a second | Rise in cores, three runs | `top` | Of that, Luau | `top` over the mean rise |
|---|---|---|---|---|
| 50,000 empty sends | 1.10, 0.64, 0.56 | 0.43 | 0.053 | 0.57 |
| 20,000 sends of 600 bytes | 0.51, 0.35, 0.27 | 0.42 | 0.027 | 1.11 |
| 6,000 sends of 4 KB | 0.98, 0.60, 0.76 | 0.55 | 0.018 | 0.71 |
| 20,000 sends with replies | 0.65, 0.78, 0.39 | 0.37 | 0.028 | 0.61 |
| 12,000 sends whose handlers call | 0.42, 0.40, 0.46 | 0.37 | 0.030 | 0.87 |
| 6,000 of those, with 1.5 KB. No price was fitted to it. | 0.71, 1.30, 0.75 | 0.70 | 0.026 | 0.76 |
| More sends than their handlers' fresh reads can keep up with | 2.23 | 2.03 | 0.014 | 0.91 |

Two of those 19 runs are outside a factor of two, at 0.39 and 0.47. With 200,000 requests a second and a million objects, one run each of the 600-byte sends and the replies gave 0.50 and 0.61.
With spells of a whole minute, which is the default window, the 600-byte sends gave 1.09, beside 20,000 requests a second on three cores.
On an idle cluster the 4 KB and the empty sends gave 0.49 and 0.43, since there the creator alone causes every step and packet. The mix itself is charged a tenth, a quarter and two fifths of the servers' CPU at those three rates.
So the manual says what the figure means, and the command prints each row's share beside it.

Two first guesses were wrong.

- A logged byte was priced at 6 ns, and the 4 KB sends came to 0.36 to 0.54 of their cost.
- Every piece was priced as a request, and the last load came to eleven times its cost. It makes 1.5 to 3.2 million pieces a second out of under 20,000 turns. A piece that runs no script and takes no new request now costs only what its queue is charged.
  Those pieces look like a whole line of parked sends that is put back and parked again whenever one ends. That was not traced, and is not mended.

Work outside the queues is charged to no one: frames of positions, peeks, checks of idle watches, compiles and the parsing of HTTP.

## A sample, and no table

The design had each shard keep its 64 heaviest objects. That costs every event a lookup, and a small creator would never see its own objects. Instead the core keeps a piece with a chance in proportion to its cost,
about 256 a second, and the gateway adds them up when someone asks. An event pays one random number. A quiet node keeps every piece, and a busy one has 15,000 samples of a minute, which by arithmetic puts a 1% share within 8%.
A node holds 66,000 samples at most.

## Traces

No one knows that an event will be slow until it is, so all are timed. Hooks at each wait's start and end were given up on paper: waits end in many places, and an undone turn asks for them again under the same tickets.
The timeline is instead shown the handler's waits in the one place where a handler is put aside, and notes what has changed. So a wait lasts until the handler goes on, and includes its time in the queue.

| Choice | Why |
|---|---|
| The stack is taken at a failure, after a wait of 50 ms, or once the event is slow | A handler that has returned has none, and few need one |
| Sleeps do not make an event slow | Every patrol and cooldown would be traced |
| 32 waits, the longest; 12 frames; 2 KiB of arguments | A bound on each trace |
| 50 failures and 50 slow events a second for each handler, with the rest counted in its next trace | Under overload every event is slow. The limit was first for each script, and a slow call went untraced beside another handler's backlog. |
| Room is made at the cost of the creator with most traces. Failures and slow events count apart. | A flood pushes out only its own, and a cluster whose usual event takes 100 ms still keeps its failures |
| Only operators see the arguments of another creator's send or call | The callee could print them, but they should not reach it unasked |

A waiting handler's timeline takes about 3 KB at most, and a stack, and is not charged to its shard's budget. Charging it was tried. In the story of handlers that pile up for want of room, it got a request refused that must pass,
and keeping records should not change answers.

A trace ends with its handler, so a slow save of the last turn is in none. Requests that are refused before a handler starts have none either.

In each of the last ten runs a call was made to a paused node. Its trace took 299 to 393 ms, and named the callee and its handler. One earlier run had no trace, probably because the client's own node was the paused one, which the script now avoids.
The simulator's checker `traces` was shown three planted mistakes, over 30 seeds each.
It caught a wrong callee in 27, unmarked foreign arguments in 7, and untraced failures in 25.

## What both cost

These compare 490ae696 with a6e87ff9, which adds both.

| | Before | After | |
|---|---|---|---|
| Instructions for each request of `world`, by `scripts/count` | 26,330 | 26,402 | +0.3% |
| The same for `market`, where every event waits | 71,712 | 71,924 | +0.3% |

Alternating timings said nothing. Four runs of each at 200,000 a second gave 51,000 to 95,000 answers for each core before, and 58,000 to 69,000 after, and seven of the eight broke the limits on that busy host.
So the two builds were run at the same time on the same eight cores, with four nodes and 70,000 requests a second each, for 15 s. Over twelve pairs the number fell by 0.4%, from a loss of 1.3% to a gain of 0.7%.
The medians of latency were within 1%. The worst p99 was higher with the new build in eight pairs, lower in two and equal in two, by 3% in the median. Both were over 50 ms in most pairs.

The commands take 7 ms on an idle cluster, and 15 to 93 ms beside the mix.
