# The load driver

The main number is a rate of right answers within a latency limit. A driver can flatter it in three ways: by slowing down
when the cluster does, by not looking at the answers, and by sending easier traffic than the world has.
[docs/workloads.md](../docs/testing.md) says what was built against each. This is how it went.

## Checks that know the answer

Each avatar belongs to one driver thread, which therefore knows the last move that was acknowledged, and when. The `read` and
`fresh-read` streams return the field that moves change, with its age. That makes 46% of the standard mix a test of the
staleness promise, with no clock shared between machines.

It paid off on the first overloaded run with failovers: 40 reads showed move 7 of an avatar whose move 8 had been
acknowledged. The fault harness met the same symptom and found its cause: an outcome that was never logged let its request
run again under a new owner, after a later one. A check of items alone passed that run. A later attempt to bring the
symptom back on the old code, with pauses under overload, failed, so the simulator's story is what guards the fix.

## How many avatars

The full world has one avatar for each 133 objects. A million objects would have 7,500, and at a million events a second
each would make twenty times as many events between moves as a real one. Nearly every read would be warm. So the number
online follows the rate, and each keeps the real 6.7 events a second. The hit rate is then 96.8 to 96.9% at every rate
from 100,000 to 636,000 a second on 16 nodes.

## The driver's own cost

The aim was 6 µs of CPU for each request. On a quiet 32-core EPYC virtual machine it was 9 µs for the standard mix, 8 for
a purchase and 5 for a key check, client library included. That is 20 to 40% of what the nodes use on the standard
mix, and as much as they use on key checks.

Making and checking a request in Luau, through mlua's safe API, takes 2.0 µs in a loop over a tiny world and 3.4 µs over
a million objects. The raw API could save only part of the first figure, so the driver has no `unsafe`.

**A wrong guess:** the interpreter had a third of the profile, so the tables of ids and per-avatar arrays looked like the cost.
They were replaced by ids spelt out on demand and one buffer of records. Side by side on one cluster, at 50,000 a second:

| Workload state | CPU for each request, µs | The driver's worst lateness, ms |
|---|---|---|
| Tables of ids, and an array for each field | 10.6, 12.0 | 53, 42 |
| Ids spelt out, and one buffer | 11.3, 11.3 | 15, 12 |

The time only moved to making strings. The change stayed for its smaller stalls, which count against the cluster's p99.
The profile is now flat, and even a histogram's update shows in it, which suggests that the cache is cold after each sleep.

## Where the tail comes from

On 16 nodes the standard mix broke its p99 limit at rates far below what the nodes could answer, with the median still near
10 ms. Timing every phase of a turn and every disk job cleared the core: on a quiet host its longest phase was 8 ms. The slow
ones were commit syncs, on all nodes at the same instant, because they share a disk with each other's snapshots and zeroed
segments. [log-on-disk.md](log-on-disk.md) has the change that followed. In one run the driver itself was 400 ms late, for a
reason that was not found; reports carry `client_lag_ms` so that such a run can be told apart.

## The driver in its own figures

On large fleets the first second of most runs had a p99 of 140 to 350 ms, and the driver was late by as much. At that moment it
started a thread and a TLS handshake for every node, to read `/metrics`. One host shows it too: 128 nodes with TLS, 20,000
requests a second, and two parts that share one core. Runs alternated.

| Driver | p99 of each second, ms | Its worst lateness, ms | A part's report |
|---|---|---|---|
| `76422ca` | 1,088, 155, 14, 264; and 1,807, 815, 14, 16 | 431; 659 | 264 KB; 308 KB |
| Connections opened before the load, and nodes read in turn | 14, 14, 14, 14; and 15, 14, 14, 14 | 1.8; 2.1 | 33 KB |

Each node is read equally long before both ends of the timed part, so its counters cover exactly as many seconds. Reading only
before and after the load was rejected: it counts the warm-up's cold replicas. Reports shrank because latencies now keep two
digits and not three, rounded up. A busy driver also sends every millisecond. Its 5 ms had added 2 to 3 ms to every median.

## Many drivers

A start time on the command line needs agreeing clocks and a guess at how long the fill takes. Instead the drivers meet at
an object in the cluster, where a write's `add` sums their numbers exactly once. The same step adds up the audit, so that each
driver can say whether the whole world conserved its items.

## Why the standard mix has its numbers

| Choice | Why |
|---|---|
| 70% of objects are in regions of 100, and 30% are avatars | Enough avatars for any rate up to 2 million a second in a world of a million |
| 0.15 avatars are online for each request a second, and at least 0.75% of the objects | The full world has 3 million avatars, 400 million objects and 20 million events a second. With its share of avatars alone, a fast run would give each one twenty times as many events for each cold read |
| Groups of five move to a region drawn at random every 20 s, out of step with each other | Ids hash to nodes, so avatars are placed independently of regions |
| 1% of regions draw ten times the mean, 9% three times, and the rest 0.7 times | Crowds are uneven |
| Six objects in each region, one of each kind, get 80% of its events | A few objects get most events |
| An avatar on its region's own node is drawn again | In a small cluster, many "remote" reads would otherwise be local |
| The ten are the avatar's group and a rival group in another region, wherever they hash to | Each move then reaches two nodes' replicas |
| Every door opens, every lamp changes, and reads return the field that moves change | No event gets to skip the log, and no replica is idle |

## A cheaper driver

With hundreds of clients, each request woke six tasks and its thread twice. Now:

- A client's one task reads and writes its own sockets, and a lane's sessions share one `Pipeline`.
- A busy lane sleeps until its next sending, for 1 ms at most, and then reads all that has come. That wait counts as latency. On one host it also spares the servers the wake-up, so compare servers with one driver.
- A shard with no requests keeps no timer, and the search for an answer's request reads only an array of numbers.

These are the runs of [many clients](many-clients.md#nearer-the-floor). The changes were not timed one by one.

| The driver's µs a request | Before | After |
|---|---|---|
| Writes, 2 clients | 16.6, 17.1, 17.3 | 12.3, 12.3, 11.4 |
| Writes, 500 clients | 71.8, 78.2, 74.1 | 41.3, 47.6, 44.0 |
| `city` | 61.7, 68.2, 62.0 | 62.4, 51.7, 52.6 |
| `world`, 200,000 a second on four threads | 8.8, 9.9, 9.2 | 7.0, 8.0, 7.5 |
| The same on two threads | 7.2, 7.6, 7.2 | 6.4, 6.6, 5.8 |

Under `world`, two thirds of what is left is the workload's own Luau, and most of that is misses of the cache. A busier thread has fewer, so a fleet should give each thread about 100,000 requests a second.
Three other settings of Luau's collector were no better. A session that kept no marks for peeks until its first (`4d889d04`) saved about 2%, and was taken out because that first peek then needed the owner.
