# A beat that follows the waits

**Problem.** A node's turn cost 750 µs against a floor of 170, and the period was fixed at 2 or 3 ms whatever time requests had to spare. Half the beats of
a busy cluster left without some node's answer. A cluster at 1,000 events a second had no beat, and took 1.5 cores.

**Outcome.** Longer beats, and beats for light loads, were built in `531e936b` and then [taken out](#why-the-longer-beat-lost). What stays of that commit is a period that shortens towards 1 ms,
the wait for late nodes, beacons and shortcuts. All sections but the last describe `531e936b`.

**What `531e936b` did.** A turn costs about what it did, so **that goal is missed.** There are a quarter fewer turns in `market` and `town`, and about a tenth fewer in the
standard mix. **That saving is paid for in waits:** on a quiet host, main's medians rose from 13 to 15 ms in the mix, 26 to 33 in `market` and 12 to 15 in `town`,
and the last two have a p99 just under 50. A light load takes half the CPU, where the goal was a third, and waits ten times as long.

Runs are of 5 s on eight cores of a busy host, without link-time optimisation. "8/4" is 8 nodes on 4 machines. The host drifts by 10%. No answer was wrong.

## Where a turn goes

From profiles of 8/4 at 10,000 and 200,000 events a second.

| Part | µs for each node's turn |
|---|---|
| The switch, six tenths of it in the kernel | 270 |
| The node's kernel time | 140 |
| The kernel's worker for the log's write | 105 |
| The node's own code, of which no function takes 1% | About 300 |

A wake-up costs 40 to 60 µs on these virtual machines, and a machine had ten in each beat. The rest is cold caches.

| Tried | Outcome |
|---|---|
| The switch sleeps until the last node that it awaits has answered | Kept. It wakes 2.5 times a beat in place of 3.1. No change of CPU showed. |
| Each process's code copied to huge pages | 2.2 and 2.5 cores at 20,000 a second, against 1.6 and 1.9. Processes no longer share that code in the cache, which shows how much of a turn is fetching it. |
| A busy client links to every machine of a single row | Kept. An event sends 277 bytes in place of 356, and a machine a fifth more packets. With the period held at 3 ms, 20.0 µs against 20.0. |
| Fewer copies in the switch; no socket for a node that is alone | Not built. The switch's copies are 1.2% of all CPU. |

## The period

A purchase visits seven machines. Each visit waits half a period on average, and then for that machine's nodes to answer. That sum predicted `market`'s median
within 1 ms at periods of 3, 4 and 6 ms. So a switch times its nodes and its links, and takes the longest period that keeps the sum under 40 ms, from 1 to 5 ms.
As turns get shorter, beats get longer by themselves.

| Rule | Mix at 200,000/s: period; µs; a purchase's median | `market` at 80,000/s |
|---|---|---|
| Before | 3.2 to 3.5; 19.4 to 21.9; 35 to 48 | 3.2; 45.4 and 47.1; 26 and 27 |
| Fixed at 7 ms | 7.4; 18.3; 63 | |
| The nodes' time counts half | 5.1; 19.7; 55 | 5.8; 36.5; 41 |
| **It counts in full** | 3.7; 19.3 and 19.9; 39 and 42 | 4.0; 44.0 and 47.3; 33 |

Neither the old rule nor the new kept the mix's slowest stream under 50 ms at p99 on this host: 57 to 91, and 67 to 69. In `market` a usual second's p99 rose from about 37 ms to 42.

**A wrong guess:** a first run at 5 ms had the same median over all requests, for 16.0 µs. Reads hide the purchases in that figure, and the second rule broke the limit.

**Another:** 6 ms seemed to fit a light load. But a round trip takes whole periods, and with unlucky phases a simulated purchase took nine.

A beat now waits up to 3 ms past its period for a node that is usually in time. Of the mix's beats, 2 to 5% are cut short, where 33 to 59% were. With wires of 10 ms or more the period stays at 3 ms or less.
No separate machines have run this, so the fall to 1 ms is shown only by a unit test.

**A fault that this brought:** a node that began late had only an eighth of a period for scripts. Once the beat waited for it, it could be late every time, and an overload story refused
requests at 70% of its peak. A beat's first turn now has its whole share. That was not timed.

## Light loads

| A machine also beats | Outcome |
|---|---|
| From 25 KB a second for each node | Rejected. One request's own cascade began a beat, and a seed's line at one object timed out. |
| **From 70 clients' frames a second** | Chosen |

| At 1,000 events a second, 8/4 | Cores | Packets/s for each machine | Median; a purchase's |
|---|---|---|---|
| Before | 1.40, 1.51, 1.63 | 2,900 | 1.3; 2.7 |
| Periods up to 6 ms | 0.66 | 630 | 14; 28 |
| **Up to 5 ms** | 0.77, 0.90 | 700 | 14; 26 to 33 |

A usual second's p99 is then about 32 ms. Both of the last runs had a worse second, of 62 and 500 ms, on a shared disk. Those were not traced.
On 64 simulated machines at 100 events a second each, packets fell from 2,593 to 1,730. The goal was a third. Holding second copies back would save more, but a paused hop would then delay bystanders.

A beat only slows those who wait for each answer. So a client says so when 28 of its last 32 rounds followed an answer within 0.5 ms, and a gateway always does. A node says the same when an object's line
is over 20 ms long. Their machine and its neighbours then ignore the light load, take four times the traffic before they beat, and keep to 3 ms. One story checks the client's part. Neither part was timed.

## Four machines

With the other changes of that time, up to `26474e7c`:

| µs an event | 8/4 | 4/4 |
|---|---|---|
| The mix at 1,000/s | 753 | 477 |
| `market` at 80,000/s | 39.6, 40.8 | 30.6 |
| `town` at 80,000/s | 36.0 | 33.7 |
| The mix at 200,000/s | 19.3 | 15.2, with a p99 of 225 ms. Two earlier runs refused 3 and 9% |

So one node for each machine is cheapest, until it takes about half a core.

## Why the longer beat lost

It bought its CPU with users' waits, and left a purchase no slack under the limit. Six tests of faults and waits also failed with it. They were at first pinned to settings that no server used, which hid that.
They now run on the defaults with their old limits, and the two settings are gone, so that no test can choose its own beat.

A machine with spare cores is back to 3 ms at most, or 2 ms past eight machines, and begins to beat at the same load as before. The signals from waiting callers and long lines served only to
escape the new rules, so they went too. Gateways have their earlier leeway again.

| 8/4, alternating runs on a busy host | Before (`55f7dd3a`) | Now |
|---|---|---|
| 1,000 events a second: median in ms; cores | 2.6; 1.34 | 2.7; 1.43 |
| `market` at 80,000/s: median; worst second's p99; cores | 27; 121; 3.8 | 28; 238; 3.4 |
| The same again | 27; 61; 3.7 | 21; 44; 2.6 |

"Now" includes all other changes since then, so the saving in `market` is not the beat's own. In one more pair both builds failed over a fifth of the purchases, while the driver itself lagged by half a second or more.
The goal of a cheaper light load is given up.

Two other stories had been loosened, and pass as they first were. One reads a backup's pages without retries; why it was refused under the longer beat was not traced. The other times pings beside endless loops.
It had failed when a renewal of scripts' copies took a follower's step, which needs no beat, so another change of timing could bring that back.
