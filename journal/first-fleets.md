# The first fleets of 0.4.0

Each question was written before its fleet was started.

## 1. What share can one machine carry, and what fills first?

The world is 139,000 events a second for each of 144 eight-core machines. A machine of `76422ca` was full at that share.
One host cannot say whether that has changed, since its processes share no tunnel and no machine is slower than another.
The smallest grid with forwarded traffic is three by three, so this takes nine servers and three drivers. It also asks how many nodes such a machine should have.

Commit `492d68c6` ran `world` on 1,250,000 objects, as a `quick` build with TLS and synced logs. Each cell is one run of 10 s. No answer was wrong. The fleet cost 8 core-hours.

| Events a second for each machine | 3 nodes: errors; the slowest stream's median | 4 nodes | 6 nodes |
|---|---|---|---|
| 100,000 | None; 54 ms | 0.002%; 111 ms | None; 78 ms |
| 139,000 | 0.3%; 88 ms | 2.1%; 137 ms | None; 108 ms |
| 172,000 | 7.6%; 152 ms | 3.6%; 159 ms | 0.16%; 145 ms |
| 211,000 | 14%; 266 ms | 12%; 258 ms | 5.7%; 245 ms |

- **A node's one thread fills first, on whichever machine its host is slowing.** With four nodes at 139,000, the median machine used 4.3 of its eight cores. Its busiest node ran for 67% of the time, and stood in line for 12%.
  The host withheld 1.1 cores from the median machine, and 3.5 from the worst. The three shapes ran one after another while that varied, so their waits cannot be compared.
- **Six nodes cost about a tenth more than four, and leave each thread more slack.** The larger fleets take six.
- **Bare round trips took 4 to 6 ms, with a p99 of 18 to 40.** A purchase needs four in a row, so no design has a p99 of 50 ms there.
- With six nodes, shards were handed over 18 to 51 times in each run, and some went back within 3 s.
- The disks were busy for 60 to 85% of the time, and the kernel's threads for them took about 0.65 of a core.
- The driver took 12.5 µs an event, so the world needs about 50 such machines to drive it.

## 2. Does the city's cost for each machine stay the same on 32 machines?

The city's share for one server is 200,000 objects, 19,000 scripts in use and 10,000 events a second. One host can hold four or five such servers.
With 32 the world has 600,000 scripts, and hardly any two objects share a node, so loading it and running it may both meet costs that four nodes cannot show. This takes 32 servers of two cores, and four drivers.

The first try, with `492d68c6`, cost 7 core-hours and never reached its load. One thread of one driver looked at every object and then deployed every script, and after 200 s it had deployed 46,000.
Since `003eb2fc`, all threads of all drivers share that work.

## 3. Does the world's rate fit, and where does its time go?

Nine machines carried their share. That does not show the cost of a grid of twelve by twelve or more, in which a batch holds only a request or two, nor how slow the slowest of so many machines is.
The next size is 48 servers and 16 drivers, at the same share. The whole world is tried only if that holds.

Each machine had six nodes, and the world had 6.7 million objects. Each row is one run of 15 s after 20 or 30 s of warm-up. No answer was wrong. The two fleets cost 24 and 29 core-hours.

| Build | Events a second for each machine | Refused or timed out | Never sent by a driver | Handovers | Bare round trip: p50, p99 |
|---|---|---|---|---|---|
| `f5377c3e`, whose commit was not kept: guided, with shards placed by count | 100,000 | 4.5% | 0.9% | 254 | 9, 179 ms |
| | 139,000 | 7.4% | | 223 | 8, 91 ms |
| `b86b2171`, release, with shards placed by cost | 60,000 | None | | 76 | 4, 27 ms |
| | 100,000 | 0.26% | | 46 | 5, 40 ms |
| | 139,000 | 0.03% | 0.9% | 10 | 5, 38 ms |

- **The hosts filled first.** A tenth of the machines had 2.4 cores or more withheld at 100,000, and which ones changed from one run to the next. The median machine's busiest node ran for under half of the time.
- In the first fleet, slowed machines lent shards until a healthy partner was full. The machine that refused most had taken 71 shards over, and its busiest node ran or stood in line for 95% of the time.
- The second fleet had calmer hosts as well as another build, so this does not show what placement by cost gains.
- One driver whose host slowed it fell 2 s behind. A driver's thread is 70 to 90% busy at its default of 60,000 events a second, so the world's run gives each thread 40,000.

## 4. What does the whole world do?

Servers carried their share on 48 machines with 0.03% refused. The world's run takes all 256 machines that can be had: 184 servers with five nodes, and 72 drivers.
It asks whether 20 million events a second fit, where their time goes, and what the loss of four machines' power does to them.

**It does not carry the world.** Commit `b86b2171`, a release build with TLS and synced logs, had 920 nodes, 3,680 shards and 20 million objects. The drivers had 504 sessions. Each row is one run. The fleet cost 278 core-hours, of which 90 went on starting it.

| Offered a second | Timed for | Answered | Errors | Median; p99 of those answered | Server µs an event, and the switches' part | Bare round trip: p50, p99 |
|---|---|---|---|---|---|---|
| 10 million | 8 s | 8.3 million | **17%** | 180; 905 ms | 57, 16 | 11, 108 ms |
| 20 million, with the concert | 60 s | 8.7 million | **56%** | None; 1,679 ms | 63, 16 | 8, 113 ms |
| 10 million again | 8 s | 8.9 million | **11%** | 132; 532 ms | 53, 15 | 6, 44 ms |
| 4 million, while four machines lose power for 10 s | 30 s | 3.99 million | **0.26%** | 72; 260 ms | 90, 28 | 5, 51 ms |

No answer of the standard mix was wrong, and every item was accounted for in all four. The concert's checker counted three of its 200 lights as wrong, and the one that it named had emitted nothing in the last 2 s. By then 72% of the performer's moves were failing.
The loss of power added no errors that stood out from the few thousand of each second. The machines' return did: 37,000 to 49,000 a second, for four seconds. The longest wait was 2.1 s. Bystanders were not timed apart.

### Where the time goes

This is the minute at 20 million, but for the first three rows. A machine has eight cores.

| | Half of the machines | 90% of them | The last | The limit, and how it was counted |
|---|---|---|---|---|
| Starting the nodes | 4.0 s | 4.7 s | 5.2 s | |
| Making 20 million objects | | | 3.7 s | The drivers report only their common end |
| A request at 10 million | 132 ms, the median | | 532 ms, the p99 | 6 ms, one bare round trip. A purchase needs four, or 23 ms, and took 276. |
| A minute's events, at the rate that was answered | | | 139 s | 3.7 s: 1,200 million events at [the floor's](cost-and-floor.md) 4.5 µs, on 1,472 cores. That floor has no TLS, tunnel or forwarding. |
| Computing, in the nodes | 2.3 cores | 3.0 | 3.4 | 0.5 cores, by the same floor |
| Sending, in the switch's one thread | 0.79 cores | 0.85 | 0.90 | One core |
| The switch stands in line for a core | 14% | 18% | 24% | |
| Sending and on disk, in the tunnel and the kernel's own threads | About 1.5 cores | | | What the machine used, less our processes |
| Withheld by the host | 0.9 cores | 2.8 | 5.2 | |
| Idle, waiting for the switches | About 2.5 cores | | | The rest of the eight |
| The busiest node runs; stands in line | 57%; 17% | 70%; 20% | 77%; 24% | |
| The disk is busy | 59% | 76% | 83% | |
| Bytes sent | 102 MB/s | 126 | 150 | Not measured |

- **The switch's thread filled first.** On the median machine it ran or stood in line for 93% of the time, and already for 86% at 10 million. On 48 machines that was 74%, at a higher share.
  The logs agree: shards mostly held their clients back "because most nodes' frames come late", and switches sent again what was not acknowledged in time.
- **The cause is that batches have fallen apart.** An event cost 0.5 bundles on 48 machines. Here it cost 2.3 to 2.7, and the switches counted 7 to 9 forwarded. Each of 504 sessions sends each of 3,680 shards about 11 requests a second, so nearly every request and answer travels alone.
  The same shows in the nodes, which took about 40 µs an event where they took 17.
- **Past that point it feeds itself.** Late updates make replicas too old, so their hits fell from 96% to 69%, and each miss is more traffic.
- **The last machines were last because their hosts were slow.** The 18 that lost most had 3.8 cores withheld, and had lent away two thirds of their work. They still forward others' traffic.
- **A regression is not ruled out.** Commit `76422ca` answered 19.6 million on 144 machines, at 18 µs an event. It had 576 nodes and 40 drivers, and hosts that withheld nothing. No earlier build ran on this fleet.

Two machines were profiled, but their files were too large to fetch with the others, and were lost.

### What was to be tried next

1. Run 0.3.0 and this build in turn on a fleet that shows the same cost. Bundles follow sessions and shards, so 48 machines with 500 sessions and 13 shards a node should show it, at a quarter of the price.
2. Give the world fewer pairs: four nodes a machine, one or two shards a node, and one session for each driver. That is a better shape, and no gain of the code.
3. Merge what has the same next machine into one bundle, so that a switch forwards one unit for each machine and beat. [Merging clients' batches at the first switch](many-clients.md) would cut the nodes' part too.
4. Let a machine have more than one switch thread.

## 5. What fills the switch, and is it a regression?

One host has no tunnel, and cannot give a switch the links of a large grid while its nodes have real work. This takes 49 servers and 19 drivers, with the large fleet's rate for each machine and its 504 sessions.
Each session then sends each machine and each shard as much as it did there. It profiles a switch, a node and a driver, runs 0.3.0 under the same driver, and tries longer beats, clients' shortcuts and fewer shards.

The build was `685fb724`, as a `quick` build with trial settings. Each row is one run of 8 s at 5.4 million events a second, after 10 s of warm-up. No answer was wrong. The fleet cost 63 core-hours.

| Run | Sessions; shards | Answered, millions | Server µs an event, and the switches' part | Bundles sent; forwarded, for each event | The median switch runs |
|---|---|---|---|---|---|
| As it was, twice | 504; 980 | 3.8, 2.6 | 38, 10; 51, 13 | 1.6; 5.7 and 2.1; 7.7 | 77%, 71% |
| 0.3.0, with the same driver | 504; 980 | 2.3 | 60, 17 | 2.5; 9.0 | 82% |
| Beats and clients' rounds of 4 ms | 504; 980 | 3.5 | 41, 10 | 1.4; 5.2 | 70% |
| The same, with shortcuts | 504; 980 | 3.9 | 36, 9 | 1.3; 2.5 | 72% |
| Rounds of 4 ms, and one shard a node | 504; 196 | 4.8 | 27, 7 | 1.0; 3.5 | 73% |
| With shortcuts too | 504; 245 | 4.2 | 36, 8 | 1.0; 2.1 | 71% |
| The same, with fewer sessions | 133; 245 | 5.25 | 25, 5 | 0.45; 0.8 | 55% |

- **It is no regression from 0.3.0,** which answered less than either run of this build.
- **A wrong guess:** the switch was thought to be full of system calls and TLS. Its profile has 73% in its own code, mostly misses of the cache for each bundle. [The switch in a fleet](switch-in-a-fleet.md) has what was done about that.
- **The large fleet's clients had no shortcuts.** Their threshold grew with the grid's side, so each request and answer crossed two other machines, twice. The threshold now stops growing at seven links.
- **A full switch lost its beat.** It counted 78 beats a second, and sent about 235 rounds. Each step paid for at most one period, so a switch whose steps took longer never came into debt. Bursts that follow each other are now paid in full.
- One shard a node is cheaper, but a single loan then doubles the borrower's load.

## 6. Does the world's share fit when a driver counts as one client?

The last fleet showed that the cost follows the pairs of a session and a shard. `bench --one-client` divides those by a driver's threads. Traffic between machines also grows with the grid, which 49 machines hardly show.
So this takes 100 servers and 33 drivers, at the share that 192 would have. It also tries direct links for busy clients, and senders that follow a machine's real pace.

The same build ran with these trials, at 10.4 million events a second after 15 s of warm-up. Each row is one run, of 8 s or the last of 30. No answer was wrong. The fleet cost 111 core-hours.

| Run | Nodes a machine | Errors | Server µs an event, and the switches' part | Bytes for each event | Packets a second for each machine | Median, ms |
|---|---|---|---|---|---|---|
| `--one-client` alone | 6 | 1.9% | 29.4, 5.9 | 856 | 10,650 | 91 |
| A kept beat, followed by senders, and a direct link to every machine that fills one | 6 | 1.8% | 28.3, 5.6 | 681 | 12,500 | 95 |
| A kept beat, followed by senders | 6 | 0.7% | 27.6, 5.5 | 821 | 8,900 | 86 |
| The same, with clients' rounds of 4 ms | 5 | 0.3% | 26.3, 5.3 | 827 | 9,300 | 76 |

- **The share fits, and the switch is no longer first.** It ran for 56 to 60% of the time. That is a better shape of load, and mostly no gain of the code.
- **The errors come from the five to ten machines that their hosts slow,** by two to five cores, and follow those hosts more than the trials. Such a machine throttled its clients, handed its shards over as sick, and had them back while it was still slow.
  [Slow machines](slow-machines.md) has the changes that followed.
- Direct links saved a sixth of the bytes for two fifths more packets, and no CPU. They are commit `bea9bbc8`, which was taken out again.

## 7. Why do threads stand in line on a machine that is two fifths idle?

Each node and switch of the last fleet waited for a core for a fifth of the time. That may come from how a guest's kernel places threads that wake together, which depends on the hypervisor and the tunnel.
This takes twelve servers and four drivers, and tries the switch at a higher priority, nodes that preempt nobody, and a core for each.

Each machine had five nodes and 108,000 events a second. Each cell has two runs of 6 s. The fleet cost 11 core-hours.

| Trial | Beats a second | Server µs an event | Kernel's cores | A node stands in line | Median, ms |
|---|---|---|---|---|---|
| None | 352, 353 | 22.1, 24.0 | 1.8 | 16%, 18% | 43, 40 |
| Nodes preempt nobody | 347, 278 | 24.8, 25.0 | 1.8 | 18%, 20% | 47, 58 |
| The switch has a higher priority | 358, 353 | 23.3, 23.5 | 1.8 to 1.9 | 18%, 20% | 37, 45 |
| A core for each | 186, 161 | 19.5, 20.8 | 1.4 | 7%, 8% | 39, 56 |
| Only the switch has a core of its own | 177, 175 | 21.2, 19.4 | 1.4 | 9%, 9% | 50, 51 |

**Scheduling gained nothing, and an accident showed what does.** A switch that is kept to one core takes the machine for a small one, and halves its beats. That saved an eighth of the servers' CPU and a quarter of the kernel's, for about 7 ms at the median.
These machines' nodes overran a beat of 2 ms all the time. So a full machine among many now beats every 4 ms. It goes back once its nodes answer within two thirds of that.

## 8. Does the city load and run on 32 machines now?

This repeats question 2, with 32 servers of four cores and two nodes, and five drivers. It then rolls the frozen city from 0.3.0 to this build under load.

The build was that of question 6. Each row is one run. No answer was wrong. The fleet cost 34 core-hours.

| Run, at 320,000 events a second on 6.4 million objects | Answered | Errors | Server µs an event | Bytes for each event |
|---|---|---|---|---|
| The full city, with 615,000 scripts | 313,000 | **1.9%** | 132 | 2,100 |
| The frozen city on 0.3.0 | 233,000 | 27% | 192 | 7,900 |

- The deploys took 39 s, and the fill 25.
- **Three quarters of the errors are calls two deep at the most popular guilds.** Such a handler [holds its object](building-reaches.md), here for about 200 ms.
- The roll ran at half that rate, and **its `upgrade finish` timed out** on the first page of scripts that it checked. That is bug 10502. The fleet's script lost the run's report with it.

## 9. Can a one-core machine carry the brief's 10,000 events a second?

There the node, the switch and the tunnel share one core, and the beat is as long as that core needs. This takes 121 such servers and four drivers, before a thousand are tried.

It can. At 1.21 million events a second no request failed, in one run of 10 s. The median was 99 ms and a purchase's 199, with beats 10 ms apart. The node took 0.29 of the core, and the tunnel and the disk's threads about as much. The fleet cost 8 core-hours.

## 10. Does the brief's test bed hold?

On 121 one-core machines no request failed. A thousand have a grid of three dimensions, a map of 3,900 shards and hardly two requests in a bundle, which no smaller fleet shows with real CPU.
This takes the most that can be had: 968 servers and 32 drivers. Ten servers, drawn at random, then crash.

A thousand machines were refused, and 500 was the most on offer. So the run has 484 servers and 16 drivers, which still make three dimensions.

The build was `d5e84c5f`, as a `quick` build, with five million objects, `--one-client` and 4.84 million events a second. No answer was wrong, and every item was accounted for. The fleet cost 165 core-hours.

| Run | Errors | Median; a purchase's; the worst p99, ms | Server µs an event | Bare round trip: p50, p99 |
|---|---|---|---|---|
| Calm, for 20 s after a minute | 0.012% | 122; 257; 510 | 35 | 2.2, 28 ms |
| Ten crash for 12 s, in 40 s | **0.39%**, and 1.25% that one driver never sent | 144; 295; none | 36 | 2.5, 30 ms |

- The second run's first driver had 4.4 cores withheld and ran 2.2 s late throughout, so its timeouts are among those errors. The other fourteen had medians of 126 to 196 ms. Two of the victims were members of the same shards, which had to wait for them.
- An event cost 2.8 bundles sent and 5.4 forwarded, and 1,660 bytes. A machine was about four fifths busy, with beats 12 ms apart. **Those beats make the waits:** a purchase meets about eighteen of them.
- The first try at the crash hung, since the tunnel of the machine that keeps the others in step had failed. It was run again without that machine.

## 11. Does the whole world fit now?

A hundred machines carried the share with 0.3% errors, before the cheaper switch, the longer beat and the changes to loans. Only the whole fleet shows a grid of fourteen by fourteen, and how bad the worst of 192 hosts is.
This takes 192 servers and 64 drivers, with a profile-guided build. After a calm minute with the concert, four machines that were drawn at random lose power.

**It does not fit. The world answers 15.6 million of its 20, where it answered 8.7.** Part of that gain is the shape of the load and the kind of build.
The build was `8e6b8bd5`, guided and with thin link-time optimisation. Three machines could not be reached, which left 190 servers with 1,140 nodes and 3,420 shards, and 63 drivers with `--one-client`.
Each row is one run, in this order and on one world of 20 million objects. No answer was wrong, the concert's included, and every item was accounted for.

| Offered a second | Timed for | Answered | Errors | Median; a purchase's, ms | Server µs an event, and the switches' part | Replicas' hits | Bare round trip: p50, p99 |
|---|---|---|---|---|---|---|---|
| 20 million, with the concert | 60 s | 15.6 million, with 156,000 purchases | **22%** | 239; 492 | 38, 7.4 | 85% | 17, 154 ms |
| 14 million, while four machines are gone for 22 s | 50 s | 13.7 million | **1.9%** | 131; 274 | 37, 7.9 | 92% | 30, 105 ms among the drivers |
| 20 million | 15 s | 15.2 million | **24%** | 165; 332 | 35, 7.5 | 91% | 24, 81 ms among the drivers |

The fleet cost 471 core-hours. A first try took 174 of those and ran nothing: the kit had not reached two machines, and the others waited two minutes for them. **Check that every machine has the kit before a run.**

| In the first run, for a machine of eight cores | Half of the machines | 90% of them | The last | On 100 machines, half |
|---|---|---|---|---|
| The nodes' cores | 2.5 | 3.0 | 3.5 | 2.3, for a quarter more events |
| The switch's thread runs; stands in line | 50%; 25% | 56%; 35% | 71%; 42% | 56%; 20% |
| The busiest node runs; stands in line | 47%; 27% | 57%; 32% | 66%; 34% | 47%; 21% |
| The kernel's cores, mostly for the tunnel | 2.1 | 2.3 | 3.0 | 2.0 |
| Cores that the host withheld | 0.6 | 2.2 | 4.8 | 0.4 |

- **No thread of ours was full on the usual machine. The delays filled first.** A bare round trip took 17 ms where it took 6, with a p99 of 154. Shards hold their clients back once work waits about 50 ms, and 92% of the errors were such refusals, made in the clients.
  Late watermarks also made replicas too old, so a sixth of the reads became fetches.
- **The same work cost half as much again as on 100 machines,** in spite of the guided build and the cheaper switch. Bundles explain little of that: 0.9 were sent and 1.1 forwarded for each event, against 0.5 and 0.6.
  A profile of one machine is flat, with copies first at 6% of its busy time. The likely cause is that 256 machines share their hosts' caches and tunnels with each other, but that was not shown.
- **The loss of power missed its goals.** In the seconds before it, 40,000 to 100,000 requests a second failed. Afterwards 300,000 to 500,000 did, until the machines were back, and most of those needed none of them. The longest wait was 3.1 s.
  Nearly half were timeouts, where the fleet of 100 had almost none. [A late machine is now excused 250 ms](slow-machines.md) before it throttles, and that may be why. No fleet has run that change by itself.
- The concert's moves reached its clients in 350 ms at the median, and 782 at p99.

What is left to try needs a fleet for each step. A node could bear a steady delay that is not its own for longer, and a replica's bound could allow for it. The changes to loans and the longer beat could each be run alone. Hosts that withhold nothing would show whether the code or the pool is the limit.

## 12. Does the city hold on larger machines, and through a roll?

Four cores left the city's nodes little room, and 0.3.0 none. This takes 32 servers of eight cores with four nodes, and repeats question 8 with that build.

The full city had 320,000 events a second on 6.4 million objects, for 30 s after a minute's warm-up. No answer was wrong.

- **Of its 9.6 million requests, 1.2% failed, and all but ten of those were calls two deep** at popular guilds. That is three fifths of that stream. Only [calls that overlap at depth](building-reaches.md) would mend it.
- The median was 43 ms and a purchase's 90. The other streams' p99 was 93 to 504 ms, beside bare round trips of 6 ms with a p99 of 27.
- An event took 170 µs, since each node had half as much to do in each beat. The busiest node's thread ran for 36% of the time on the median machine.

The frozen city then began on 0.3.0 at the same rate, and a machine came back as the new build every 4 s. The fleet cost 53 core-hours in all.

- **No answer was wrong, every item was accounted for, and the finish took 13 s** for 245,000 scripts.
- **Over the 200 s, 4.8% of the requests failed.** That was about 10% while most machines still ran 0.3.0, which cannot carry this load, and 0.5% after the finish.
- A machine took up to 30 s to have its shards back, so several were catching up at once. The manual has an operator wait for each, and such a roll was not run here.
