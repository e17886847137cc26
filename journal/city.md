# The city

The standard mix has tiny objects, a few scripts, one creator, two clients and no watches, and the runtime had been tuned on it. `workloads/city` has the shape that creators would give a world.
[The manual](../docs/benchmarks.md#the-city) says what is in it.

## The numbers

The design gives the counts of objects, avatars, scripts, creators, timers and watches for each server. It leaves these open.

| Choice | Reason |
|---|---|
| Four nodes have four times one node's scripts, and each of those runs in one region | Most creators build in one place. A third of the families run bestsellers instead, which every shard uses. |
| Scripts are put together from 30 families, 7 ways to work out a number, 5 ways to write a line, and 14 further handlers | A cache by hash or by skeleton must gain only what it would in a real world. A test requires that no two scripts are equal once their first comment and their digits are removed. |
| The driver works each script's number and line out again | Otherwise a store of code could give an object another script of its family, and no check would see it. A test makes that mistake. |
| Each lever and crier has one follower, and each performer five | A sum over the world then shows that every follower has caught up, whichever driver audits it. `counted_in` takes a table for this. |
| One request in 200 gives an idle timer something to do | A runtime that stopped running such timers would otherwise pass. |
| An avatar is never on its object's node, and neither is a cold read | With four nodes a quarter would be, and with 2,000 none. A quarter of the watches do stay within a node, because objects may not depend on the map. |
| Handlers that wait twice go to 99 regions by Zipf 0.99 | At 40,000 events a second, the busiest object then gets 150 a second. |
| Creators' scripts call avatars, and only the operator's write to them | A write needs the same creator on both sides. |

It has no frames, regions' streams, mints, sleeping handlers, HTTP or tokens of creators. The operator deploys in each creator's name.

## `--creators`

Giving every creator a copy of each script would change the number of scripts along with the number of creators, and the two have different costs. So the driver keeps the scripts and changes only owners.
It cannot know from outside which objects must share a creator, so it leaves alone every script whose source has `world.write`, `world.mint` or `world.burn`.

## What 0.3.0 does with it

Four nodes and the driver shared **four cores** of a busy 32-core EPYC virtual machine, whose load average was between 20 and 75, and whose disk others used too. The build was like the `quick` profile, and logs were synced.
The driver took one core, so the nodes had three, and a run near 2.9 server cores is saturated. Latencies mostly show that shortage, and no run of the city met the limits. Runs had 200 clients, 15 s of warm-up, and 10 or 20 s of measuring.
No run had a wrong answer or lost an item, apart from five answers that a mistaken check refused in the first run: it held fresh reads to the replicas' bound on age.

```sh
scripts/measure city --variant frozen --nodes 4 --rate 10000 --seconds 20 --servers /opt/0.3.0/lanternfall
```

| World | Scripts | Offered | Answered | Errors | Server cores | For each core | Median, ms | Fetches a second | Memory; disk, GB |
|---|---|---|---|---|---|---|---|---|---|
| `world`, 800,000 objects, one client | 7 | 10,000 | 9,998 | None | 0.85 | 11,815 | 11 | 733 | 0.6 |
| **`frozen`** | 30,914 | 10,000 | 10,066 | None | 2.50 | 4,034 | 67 | 1,591 | 3.5; 3.6 |
| The same, before avatars kept off their objects' nodes | 30,914 | 10,000 | 10,001 | None | 2.45 | 4,082 | 53 | 1,537 | 3.4; 3.5 |
| `frozen` | 30,914 | 10,000 | 9,304 | 6% | 2.81 | 3,315 | 164 | 3,340 | 3.7; 3.8 |
| `frozen` | 30,914 | 10,000 | 5,206 | 47% | 2.90 | 1,792 | 774 | 26,293 | 4.0; 3.7 |
| `frozen`, while the host was slowest | 30,914 | 5,000 | 2,376 | 53% | 2.85 | 833 | | 33,593 | 3.9 |
| `frozen` | 30,914 | 40,000 | 1,501 | 96% | 2.50 | 599 | | 41,532 | 4.0; 3.3 |
| `frozen`, two clients | 30,914 | 100 | 100 | None | 2.05 | | 20 | 95 | 3.2; 3.2 |
| Fewer scripts, three runs | 19,412 | 10,000 | 10,011; 1,513; 6,640 | None; 85%; 33% | 2.18; 2.97; 2.92 | 4,588; 509; 2,277 | 43 at best | 1,536; 46,488; 16,325 | 2.8; 2.6 |
| More scripts | 46,250 | 10,000 | 7,621 | 24% | 2.87 | 2,655 | 170 | 16,133 | 5.9 with the driver; 5.6 |
| The full shape at half its size | 38,508 | 10,000 | 8,312 | 16% | 2.83 | 2,936 | 232 | 2,485 | 3.8; 3.8 |

- **The full shape was not run.** Its 77,000 scripts were deployed in 75 s. The fill was stopped at nine tenths, when the disk held the 6 GB that the run could have. Memory was 6 GB, and the cluster was still working.
- **A calm run of `frozen` costs three times the standard mix** at the same rate: 250 µs an event against 85, and 6.3 KB of traffic against 0.5. Nearly idle, it still used two cores in the one run of that.
- The run with 46,250 scripts, and the first with 19,412, were also from before avatars kept off their objects' nodes.
- **`frozen` has the most scripts with which a run had no errors.** It spreads the handlers that wait twice evenly, because in the full shape 48 to 65% of those failed, against 14% of other events.
- **0.3.0 does not carry it reliably on these cores.** The first guess was that the scripts were too many, but with 19,412 it collapsed as well. In the worst runs the fetches rose ten to thirty times.
  That fits the known fault of watches, where each late target is fetched alone, and the fetches keep the nodes late. The watches were not taken out to confirm it.
- **Not measured:** 10,000 events a second for each node, with a core for each node. That needs about eight cores, half of them for the driver.

`scripts/check-rolling` from 0.3.0 ran twice under `frozen`, with eight nodes, four switches and the driver on those four cores, and a development build as the newer one.
It passed with `--objects 10000 --rate 300 --clients 20`. With `--objects 40000 --rate 2000` it **failed**: 0.7% of requests got `overloaded`, `timeout` or `stale`, though nothing was wrong or lost. Whether the cores or the takeovers caused that is not known.

## Where a node's time goes

This is commit `38fdd88d` under `frozen` at 10,000 events a second, on the same four cores. It used 2.55 cores, or 255 µs an event. `perf` took 4,076 stacks from all four nodes in 8 s, and each stack counts in one row.
A flat profile of 25,000 samples has 24% in the kernel and 9% in `memmove`.

| Part | Share | µs an event | Detail |
|---|---|---|---|
| The switch and the grid | 18.3% | 47 | A quarter is copying bytes. The switches sent 70 MB and forwarded 52,000 bundles a second. |
| Sockets, in the kernel | 11.0% | 28 | 12,600 packets a second, with 200 clients |
| Walks over all watches | 9.5% | 24 | `check_watches` has 6.9%. `Replicas::newest` has 2.6%, probably for `weigh_watches`. |
| The walk over all scripts | 5.0% | 13 | `measure_records` encodes each script to learn its size. |
| `Replicas::resend` | 3.4% | 9 | Nearly all of it is lookups in a table. |
| The engine and Luau | 13.5% | 34 | There are 2.6 handlers for each event. Loading scripts is 1.1%. |
| Decoding views and state into tables | 4.8% | 12 | Most is `view_table`, for reads and watches of avatars. |
| The owner's work around requests | 8.3% | 21 | |
| The owner's work around ticks and watches' runs | 3.6% | 9 | |
| Threads that write to disk | 6.3% | 16 | Mostly the bulk thread, half a minute after the fill |
| The log, on the node's thread | 2.1% | 5 | |
| Taking in messages and batches | 3.9% | 10 | |
| Releasing answers and streaming updates | 3.9% | 10 | |
| The thread for huge pages | 1.8% | 5 | |
| The rest | 4.6% | 12 | |

So moving bytes and packets has 29%, and the three walks over what merely exists have 18%. Running scripts has 18%, which is as much as the walks.
The walks come first: they are the simplest to remove, and they grow with the world. Then come the bytes, and the packets of many clients.
This profile is at a quarter of the intended rate. At the full rate, the rows that follow requests will weigh more, and the walks and ticks less.

`scripts/count city` counts a world of 40,000 objects at 2,000 events a second on eight simulated nodes, which keeps the city's ratio of objects to events.

## The account at full rate

Commit `492d68c6` answers `frozen` at 40,000 events a second on four nodes for 92 µs an event, on a quiet machine. Three times 0.3.0's answers for each core would be 37 µs.
These shares are of 8,757 stacks from all four nodes. The host was busy and the nodes refused six requests in ten, so the rows for sockets and admission weigh too much, and only their order can be trusted.

| Cause | Share | Detail |
|---|---|---|
| Events' first turns | 18% | The engine has 10%. Of that, first loads of scripts have 1.5%, and reads 1.8%. |
| Sockets, in the kernel | 17% | With 200 clients, nearly every request and answer is a packet. |
| The switch | 12% | A third is copying. |
| Handlers that wait | 10% | |
| Peers' messages, and releasing outputs | 10% | |
| Timers and watches' runs | 9% | |
| Snapshots and the log's writes | 7% | |
| Clients' frames and admission | 6% | |
| Huge pages and page faults | 6% | |
| Creators' queues | 4% | |

One cluster then ran the streams in turn for 3 s each, at 20,000 a second. Only the nodes' own threads were counted, and the same stream differed by up to 27 µs between its two turns.

| Load | µs an event |
|---|---|
| The whole mix | 123 to 170 |
| `inspect` alone, which only reads its own state | 56, 83 |
| Each of the streams that read an avatar, move one, or change their own object | 72 to 106 |
| A quarter `call`, the rest `inspect` | 102 |
| An eighth of handlers that wait twice, the rest `inspect` | 84 to 98 |

**The cheapest request costs about half as much as the mix.** That half is the packets, the beats and the timers, and no handler's work. With no requests at all, the city took 1.0 core. With [batches of timers](marked-ticks.md) it took 0.56, in a later run on the same busy host.

| Floor, estimated | µs an event |
|---|---|
| A packet each way, in this machine's kernel | 12 |
| 1.7 handlers of about 2 µs, with their code fetched ahead | 3.5 |
| Ten misses of the cache that nothing overlaps, for rows, replicas and sessions | 2 |
| The log and replicas' updates, as in `world` | 3 |
| The fixed cost of beats, at `world`'s 0.9 of a core | 22 |

That is about 42 µs, so the aim needs a longer or cheaper beat even if all else were at its floor.

## What timers and warming gave it

[Batches of timers](marked-ticks.md) and [warming](cold-scripts.md) gained **nothing that could be measured** under load. At half size and 20,000 events a second, with folders in memory, runs in turn cost 111.5 and 108.5 µs an event before, and 105.6 and 111.2 after.
Two runs side by side were overloaded by the host: one was even, and in the other the new build was 8% worse. Under load the beat already batched the ticks, so the gain is the idle city's.

These are single runs on the same busy host, with thin loads only in the first.

| Case | Result | Aim |
|---|---|---|
| The full shape at 40,000 a second | 15,469 answers a second, 61% refused, none wrong. `frozen` did no better while the host was that busy. | **Missed** |
| A node is killed at 16,000 a second | The longest wait is 2.0 s, with 1% of errors. Under `world` it is 0.47 s, with none. | **Missed:** 1.5 times |
| 400,000 idle objects against 40,000, side by side, beside 20,000 events a second. Each has a sleeping timer, one in ten a watch, and twenty share a script and a creator. | 42.7 µs an event against 41.4 | A fifth more at most |

In the two seconds after a kill, in another run, a third of the survivors' CPU went to reading snapshots and logs, and 2.4% to loading scripts.
