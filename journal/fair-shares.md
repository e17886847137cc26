# Sharing a node between creators

## The problem

Creators share regions, so one's endless loops run on the same core as another's door. The engine can stop a handler after
half a millisecond, but something must decide what runs next. Ten thousand runaway objects of one creator may slow only that
creator.

## A queue for each creator in each shard

Shards take turns, and within a shard the creators' queues do, half a millisecond each. The code is `owner/queue.rs`.

A queue for each object was not built: a creator with ten thousand objects would get ten thousand turns. With one queue for
the creator, a preempted turn also needs no lock on its object. It stays at the head of the queue, and all other work on
that object is behind it. The price is that a creator's slow script delays the same creator's other objects.

A turn is charged for its script, for each byte that it logs, and for large values that it copies or sends to followers. A
queue refuses requests by how long its oldest has waited, since a length means nothing without a cost.
[overload.md](overload.md) says how thousands of short queues are refused.

In the simulator, with steps of 4 ms, a neighbour's events take at most 10 ms beside a hundred endless loops.

## What the queues missed

The first design was fair only about running scripts. A review of the core then wrote a story for each suspected hole, in
`crates/sim/tests/stories/{shares,quotas,remade,strangers}.rs`. Fifteen failed.

| Hole | What happened | Cure |
|---|---|---|
| Sends to a neighbour's object went in the neighbour's queue | Its clients got `overloaded` | A line for each guest, and half the turn for all guests |
| A small frame asked for a 60 KB object 500 times | 30 MB of answers in one step | Answers leave a megabyte at a step |
| A watch handler renewed its own watch | 763,471 queued pieces in 0.6 s | A watcher is queued once |
| Spawns, timers' arguments, script names, sessions, watched targets, requests for an object that never starts | No bound | Quotas |
| Undecided gifts took all of an avatar's holds | Its purchase timed out | Gifts get half |
| Deploys shared one line for the compiler | One creator could fill it | One compile at a time for each creator and shard |
| An object was deleted and made again | A panic, a lock held for an hour, an event never answered, and the new object's coins spent by the old one's trade | Each checks which life it belongs to |
| An error passed to another creator's script | It named a private field's value | The message is withheld |

One suspicion was wrong: a call that never ends does not pin later outcomes, because its timeout withdraws it.

## On real processes

Five nodes served 5,000 door events a second for 8 s, with their data limited to 2 or 3 GB. The machine was overloaded
throughout, with a load of 50 to 90 on 22 cores, so the times only compare with each other. A turn's length is the core
thread's CPU time. The last three attacks were added to copies of `workloads/hostile`.

| Beside the doors | Doors' p99 | Doors' errors | Longest turn | Owners deposed |
|---|---|---|---|---|
| Nothing | 47 ms | 0 | 8 ms | 0 |
| Loops, hogs, timer and message storms, three runs | 324, 93 and 76 ms | 0 | 29, 48 and 33 ms | 0 |
| 100,000 sends a second to the doors | 67 ms | 0 | 19 ms | 0 |
| 14,000 watches on each node with a bound of 0 | 839 ms | 36 | 133 ms | 0 |
| The same, checked less often the more there are | 191 ms | 0 | 27 ms | 0 |
| The storms, and objects that each spawn 100 as they start | 994 ms | 0 | 736 ms | 169 |
| The same, with spawns refused behind a long queue | 135 ms | 0 | 146 ms | 0 |

No node died. The watches hurt because their checks run outside the queues. Any other work that does so needs a bound of
its own.

Most of the long turns that remained were spent applying the log, which had no budget. [takeover-stall.md](takeover-stall.md#long-steps-under-hostile-scripts)
has their causes, the cures, and runs on quiet machines.
