# Where a failover's time goes

**The goal.** When one node of four stops at two thirds of the peak, no request waits over 350 ms or fails. It is missed.

## The phases

`world` ran on four nodes of commit 492d68c6 at 135,000 and 170,000 requests a second, with logs in memory, on eight cores of a busy host. The times are from the nodes' logs, and from profiles cut into 50 ms.

| Phase | Ends after, ms | Its floor |
|---|---|---|
| The silence, until the first in line stands | 228, or up to 300 if the owner has stalled lately | 213, when the followers' promises end. [A shorter lease](named-leases.md#what-failed) made stalls cost takeovers. |
| The election | 238 to 247 | Two round trips and a sync |
| The first entry of the term, and the start of the reign | 250 to 262 | One commit |
| Loading a shard of 62,000 objects, beside all that | 100 to 250 after it begins, at 64 to 160 | Its profile is flat. It ended after the election in two faults of the three that were profiled. |
| Clients find the owner | Not timed. Members tell those that have asked, and a story requires 5 ms. | One trip |
| A request's own time | 15 more at the median, and 50 to 110 for the slowest | The same as with no fault |
| The backlog | 180 to 300 more in the better runs | See below |

So the floor for the slowest request is about 255 + 50 ms, which leaves 45 ms for the backlog.

## The backlog

A node's four shards go to three heirs, so one heir has half as much again to do. At two thirds of the peak, that is about all that it can do, and its wait does not shrink.
Its backlog also gives way to its own shards, so each millisecond of extra work costs the backlog about three. The profiles show this extra work:

| Work on the heirs' cores, after one fault | ms | Now |
|---|---|---|
| Searching every object for the scripts, once for each member and each new reign | 65 to 95 | Gone. The ledger keeps the scripts' ids, and its load builds that list. Handovers, loans and splits paid for it too. |
| Lookups in a ledger that is not in the cache | 15 to 45 | Left |
| Reads that pause their handlers, since the heir has no replicas for the new regions | About 30 | Left |

## What was tried

Three clusters ran side by side on 32 cores, three times, at 170,000 a second. Their peak with no errors was 220,000 to 250,000. Each had four faults, and these are the longest waits.
The first round lost a fifth of its CPU to the host, and every cluster refused requests in it. The start commit ran in turn with them.

| Build | Second round, ms | Third round, ms | Bystanders' worst p99 at a fault, ms |
|---|---|---|---|
| 492d68c6 | Over 1,400, with refusals | 732 to 1,834, with refusals | 141 to 1,300 |
| **No search for scripts** | 534 to 802 | 378 to 571 | 42 to 120 |
| That, and the backlog takes equal turns | 621 to 943 | 405 to 1,003 | 91 to 640 |
| That, and the backlog goes first | 659 to 960 | 428 to 1,134 | 169 to 450 |

The start commit shared its machine with overloaded clusters, and lost more CPU to the host, so its row is no fair comparison.
Putting the backlog first shortened its single requests, but a write or call then waits in the heir's own shards. So the turns stay as they were.

The last three rows also hurried loads 108 ms before the election under any lease. That was dropped, since a pause of an idle owner then has all its shards loaded at once, and no gain was measured. The code of these trials was not kept.

## With placement by cost

Commit b86b2171 ran in a quick build on a 32-core machine, with logs in memory. The nodes had six or seven cores, and the driver four or five others. Other clusters ran beside them.
The peak within the limits was 230,000 a second, and 260,000 had no error either. Node 2 was killed and paused in turn. No answer was wrong.

| Load | Failed requests | Longest wait for each fault, ms | The last reign began after, ms |
|---|---|---|---|
| `world` at 110,000 | None | 333, 331, 311, 316 | 246 to 254 |
| At 145,000, in two runs | None | 319, **378**, 335, 331; 334, **377** | 246 to 254 |
| At 153,000, which is two thirds of the peak | None | **475**, 332, **353**, 342 | 254 to 258 |
| At 145,000, with six shards for each node | None | **358**, **378**, **361**, **358** | 254 to 259 |
| A rolling restart at 155,000, and at 161,000 | None | 74 and 98 at most | |
| `city`, frozen, at 22,000 | **5,371** | **2,020**, **1,374**, **1,030** | 292 to 357 |
| The same at 15,000, while the host took much of the CPU | **29,449** | **Over 2,000** | 400 to 556 |

Six shards deal evenly to three heirs, and were expected to help. They did not.
**The city's failover is far from the goal of 1.5 times that of `world`.** Its reigns begin only a little later, so the time goes into the backlog. Why was not found.

A calm city has had takeovers. In the two runs whose logs were kept, they were loans: one of four busy nodes made work wait 58 or 135 ms, and was taken for a slow machine. The counter of takeovers includes those.

## What makes a failover slow

Commit `8781c8b4` ran `world` on a million objects in a quick build, with logs in memory. Four nodes had five cores, and the driver three others. The peak within the limits was 170,000 a second, and 200,000 had no error but a p99 of 324 ms.
Node 2 was killed and paused in turn. No request failed, and no answer was wrong.

| Load, and the time between faults | Longest wait for each fault, ms | The last reign began after, ms |
|---|---|---|
| 113,000, 9 s | **366**, 332, 334, 331, **375** | 275, 258, 254, 270, 255 |
| 120,000, 7 s | **366**, **381**, **427**, **366**, 339 | 278, 311, 325, 301, 263 |
| The same again | 328, 316, 339, 329, **395** | 262, 251, 254, 251, 269 |
| A rolling restart at 119,000 | 135 at most | |

**So eight of fifteen faults met 350 ms, and the goal is missed.** The longest wait is nearly always the last reign's start and 65 to 100 ms more, alike for every kind of request. The slow ones began late, in two ways:

| The reign began after | Likely cause |
|---|---|
| 300 to 337 ms, for one shard | The election itself came after 318 ms of silence, in the one case that was timed. With faults 7 s apart, a shard has only just returned, and has the longest lease still. No run with 9 s had this. |
| 265 to 297 ms, for both shards of one heir | That heir loads two shards while three nodes serve on five cores. Its election was 10 to 20 ms late too. |

The earlier run's 475 ms left no logs, and nothing so slow came again.

Scripts' writes and calls have new deadlines, so a new owner sorts them behind its whole backlog. The commit "Try scripts' writes and calls first in a new owner's backlog" put them first, and was reverted.
In turn with the two runs at 120,000, it gave 323 to 409 ms and 328 to 392 ms. Plain writes waited within 25 ms as long as calls in both builds, so the calls' place is not the cause.
