# Runs on separate machines, since 7cc21189

Each question was written down before its machines were borrowed. The machines are virtual, their network runs in tunnels on their own cores, and their processors differ by up to a factor of two.

## Questions for ffeeafc5

One host cannot answer these, since its packets are nearly free, its wires take no time, and it cannot lose power.

1. Have beacons, the waiting beat and the quiet founding changed what a one-core machine serves, or its packets at a light load? 64 machines are the fewest with the study's rows and columns.
2. Does the beat shorten on 16 eight-core machines at 80,000 events a second each, and does the p99 fall with it?
3. Does a world in three zones, 2 ms apart, fail no request when one zone is cut off and loses power?
4. Does a rolling restart of 16 machines at 70% of their peak fail no request?

### Answers

One run of each, with the standard mix, TLS and one-core servers. They cost 7 core-hours. ffeeafc5 was built without link-time optimisation and 7cc21189 with it, which is worth about a tenth.
No answer was wrong. Question 2 was put off until the turn had been rebuilt.

**1. No.** On 64 machines with two nodes each, ffeeafc5 and then 7cc21189:

| Events a second for each machine | Errors, % | µs an event | Packets a second for each machine | Worst p50; p99, ms | Takeovers |
|---|---|---|---|---|---|
| 100 | 0, 0 | 1,919, 1,707 | 2,307, 2,671 | 58, 58; 124, 113 | 4, 2 |
| 5,000 | 0.25, 0.02 | 69, 66 | 1,955, 2,039 | 111, 101; 326, 216 | 35, 9 |
| 10,000 | 6.2, 2.6 | 45, 40 | 1,571, 1,733 | 186, 157 | 92, 62 |
| 15,000 | 17, 11 | 33, 32 | 1,617, 1,551 | 246, 246 | 0, 73 |

Sixteen machines with one node each served 10,000 a second each with no error, at 31 µs. At 15,000, 20,000 and 26,000 they refused 0.3, 1.3 and 4.2%, at 24, 19 and 15.5 µs.
So refusals begin far below the peak, and come with takeovers that no fault has caused.

**3. Two times of three.** Fifteen machines took 75,000 events a second, and the least round trip was 2 ms.

| Fault | Longest wait at the failover | Errors |
|---|---|---|
| A zone is cut off, loses power, and is back after 11 s | 580 ms | None |
| 18 s later another loses power for 8 s | 727 ms | From its fifth second to its end, exactly half of all requests. The driver has two clients. Then 11,000 refusals as the zone caught up. |
| The third loses power for 16 s | 647 ms | None |

The harness ran beside the first two, and its checks of 180,310 requests held. Its closing backup did not run, since the kit lacked the program in the place where it looks.

**4. No.** At 160,000 a second, which is 40% of the most that was answered, 37,181 of 11.8 million requests got `overloaded`. They followed two waits of 0.9 and 1.2 s, and the clients refused nine in ten of them themselves.
Machines restarted 4 s apart, and some took 6 s to be ready.

## Questions for a starved machine's beat

On one host a packet costs a fiftieth of what it costs a one-core machine, so only such machines can tell. On 64 of them: do errors fall if senders rest to one packet for each of a starved machine's beats?
Do they fall further with beats of up to 32 ms, and does that depose any owner? How much does one node for each machine gain over two?

## Questions 3 and 4 again, for 472df764

A client now keeps its last link, and a mild delay must last before it causes a loan. Do the same faults on the same machines now fail no request?

They cost 2 core-hours. The least round trip was 1 ms, and a purchase's median was as before.

| Step | Errors before | Now |
|---|---|---|
| 16 machines at 15,000 and 20,000 events a second each | 0.3 and 1.3% | None, with 0 and 4 takeovers and a worst p99 of 172 and 247 ms |
| The first two losses of a zone, beside the harness | 112,238 | None. The longest wait was 795 ms, and the checks of 171,032 requests held. The closing backup again found no program. |
| The rolling restart | 37,181 | 20,943. Both bursts came when a machine stopped before the last one had all its shards back, which the manual says to wait for. |

## Questions for rests, long beats and gathered watermarks

1. Do 64 one-core machines with one node each now serve 20,000 events a second each, with under 0.1% errors? Is it better to reach the longest beat while a tenth of the core is still idle?
2. Does a rolling restart fail no request at 70% of the peak, if it waits for each machine as the manual says?
3. Question 2 of the first list, on 16 eight-core machines.

They cost 20 core-hours. The new build had no link-time optimisation. Builds took turns, twice each.

**1. In one run of two,** and the idle tenth won. At 20,000 a second each, it refused 0 and 0.37%, the other 0.47 and 0.63%, and 7cc21189 5.6 and 11%.
At 15,000 it refused 0.06 and 0.5%, and 7cc21189 0.12 and 0.85%, so the hosts' own bad moments count for as much as the load.

**2. No.** Sixteen machines answered 400,000 a second with no error, so the planned 224,000 was at most 56% of their peak. They restarted 7 s apart, and fifteen restarts failed nothing.
In the other, the stopping node gave three shards to one member. Clients then refused 23,337 requests over 5 s.

**3. No.** No bare round trip was timed beside these, but the least was 2 ms. Each cell has the two runs at 80,000 events a second for each machine.

| Nodes on a machine | Worst p99, ms | At 7cc21189 | µs an event | At 7cc21189 |
|---|---|---|---|---|
| 8 | 102, 90 | 83, 78 | 34.7, 34.3 | 36.7, 35.9 |
| 3 | 87, 75 | 87, 101 | 21.5, 21.9 | 23.3, 23.5 |

At half that load the p99s were 53 to 81, against 54 to 62. Packets did not rise, so the beat did not shorten. Only one run had errors, of 7cc21189. Three nodes cost 0.63 of eight, and waited no longer.

## The rolling restart again, for 8679b98f

A stopping node now spreads its shards, and a throttle lets go sooner. Does the same restart of 16 machines fail no request, and does it at 280,000 a second, which is 70% of the most that they have answered?

**No.** It cost 2 core-hours. At 224,000 a second, 15,664 requests got `overloaded`, or 0.06%. At 280,000, 3,278 did, or 0.01%. No answer was wrong, and the longest wait was 831 ms.
Most bursts now end within a second or two, but there are more of them. A handover delays its shard by about 0.3 s on such a machine, and a queue refuses work once it is 0.1 s old, which is the likely cause.

## Questions before the test bed, for ffb4cc93

Past 400 machines the grid has a third dimension. One host can found such a world, but has no cores left to load it, and the simulator only guesses at what a packet costs.
On 405 one-core machines, the fewest of that shape: does the world found, does each machine serve the test bed's 10,500 events a second, and if not, what fails first?

It cost 50 core-hours, with one node on each machine, 2.1 million objects, and one run of 8 s for each step. Founding, loading and all three steps took about 70 s. No answer was wrong.

| Events a second for each machine | Errors, % | µs an event | Packets a second for each machine | Worst p50; p99, ms | Takeovers |
|---|---|---|---|---|---|
| 100 | 0 | 1,530 | 2,609 | 77; 172 | 4 |
| 5,000 | 0.02 | 62 | 1,964 | 177; 373 | 60 |
| 10,500 | 1.4 | 37 | 1,621 | 277 | 59 |

Nodes used only 38% of their cores in the last step. Admission failed first: shards throttled their clients at waits that are usual on a path of three 32 ms beats, and clients made six refusals in seven.
The 64 cores of the drivers were also too few, and fell 2 s behind.

## Questions for a queue that lets a backlog drain

Does the rolling restart of 16 machines now fail no request at 280,000 events a second? Do 64 serve 20,000 a second each with under 0.1% errors? One host has neither their slow handovers nor their hosts' bad moments.

They cost 8 core-hours, on 51c71061, a trial whose commit was not kept. **The restart failed nothing on two fleets of three.** On the third, clients refused 2,200 of 34 million requests, in two single seconds. The longest waits were 1,036, 721 and 975 ms.
**The 64 machines** refused 0.10, 0.20 and 0.01%, and ffb4cc93 in turn with them 0.62, 1.7 and 0.41%. Takeovers fell from about 30 to about 7. The worst p99 was 465, 672 and 457 ms, since requests now wait where they were refused.

## The test bed

405 machines founded and served, and what failed first there is mended. Do 950 one-core servers hold five million objects, and serve ten million events a second beside the concert and 200,000 purchases?
Is every answer right when ten of them lose power under that load? Are two nodes on each any worse than one? The rows are half as long again as among 405, and each machine hears from 2.3 times as many others.
