# Fewer bytes and bundles

**Problem.** On 144 machines an event cost 1,470 bytes and 4.8 bundles between switches, and switches took a quarter of the
CPU. The goal was 900 bytes on 64 machines with 512 nodes, and at most 1.3 times the CPU that an event takes on 4.

**Outcome.** 805 bytes, and 1.27 times. **The bytes fell by a third, and the CPU did not.** We had guessed that bytes and
bundles were a switch's main cost. It is cache misses and system calls, and the switches were only a sixth of the whole.

## Where the bytes went

A temporary hook decoded every bundle that a switch queued. This is the standard mix at 60,000 a second, on 32 nodes as a
grid of 4 × 4, on one host. Each copy counts on each wire, and so do the links to clients.

| Part | Bytes an event | Of one, in bytes |
|---|---|---|
| Bundles' heads | 403 | 60. Bare acknowledgements were 34 of the 403 |
| Replicas' updates | 229 | 159 |
| Requests, and their batches' heads | 133 and 54 | 56 and 24 |
| Log entries, and the messages around them | 175 and 89 | Each entry goes to three followers |
| Answers | 89 | 14, and 8 for a batch |
| Fetches, letters, trades and subscriptions | 28 | |
| Records' own fields | 28 | 3 to 5 |
| Watermarks | 3 | 15 |
| **Total** | **1,230** | |

## What was built

| Change | Commit | Why this way |
|---|---|---|
| A link numbers its routes, and a head takes 8 bytes, or 12 with a stamp | 2e64b6f, 959a91f | Without state, the two ids, two epochs and two numbers need about 35. Places in the map would be short, but two machines need not hold the same map |
| A bundle of streams from 512 bytes takes one path, and both after half the channel's patience | fe169ae | These are the updates that gather for a watermark. No request waits for them: a replica that does get too old is fetched, on two paths |
| A client that sends 4,000 frames a second for each row links to a machine in every row and column | 9d8c203 | Both paths then have two wires, not three, and still share no machine. An earlier trial with a link to every machine had raised the median by 3 ms |

The first short heads were varints (2e64b6f). Reading and writing them took about 1.3 µs of a switch's 8 for each event, and
saved 0.3 in copies and cipher. With a fixed layout a switch takes 0.21 of its nodes' time, as it did before, though
on another fleet. What remains is one cache miss for
a route on each side, since nodes' turns empty the cache between beats.

## On 64 machines

Eight-core virtual machines with TLS, 512 nodes and three million objects, built without link-time optimisation. Each row is
one run of 5 or 6 s. No answer was wrong. Times are in ms, and the worst stream's unless they say otherwise. **No run kept 50 ms.**

The first fleet had a prototype of the beat, at 2 ms. Its drivers ran 100 to 140 ms late, so only its counts and CPU mean anything.

| At 5 million a second | Bytes an event | Bundles that began | Switches; all servers, µs | Errors |
|---|---|---|---|---|
| Before | 1,230 | 0.92 | 7.3; 47.3 | 0 |
| Heads of varints, and streams on one path | 904 | 0.92 | 7.7; 47.5 | 0.05% |
| The same, and everything on one path | 692 | 0.52 | 7.1; 46.9 | 0.001% |

The second had a beat of 3 ms, and heads of a fixed layout. Its drivers ran 20 to 50 ms late.

| Load | A client's links | Bytes | Bundles forwarded | Packets/s | Switches; all, µs | A read's p50 | p50, p99 | Errors |
|---|---|---|---|---|---|---|---|---|
| 2.5 million/s | 2 | 924 | 3.2 | 5,270 | 9.4; 58.3 | 15.6 | 48, 67 | 0 |
| | **8, a round in 2 ms** | 720 | 1.6 | 6,470 | 9.4; 61.1 | 13.3 | 47, 71 | 0 |
| | 8, a round in 1 ms | 723 | 1.8 | 6,480 | 9.3; 57.5 | 12.5 | 45, 67 | 0 |
| 5 million/s | 2 | 1,035 | 2.9 | 4,910 | 7.0; 41.6 | 21.5 | 69, 381 | 0.2% |
| | **8, a round in 2 ms** | 805 | 1.5 | 7,180 | 6.6; 40.9 | 17.8 | 64, 118 | 0 |
| | 8, a round in 1 ms | 823 | 1.6 | 7,090 | 6.6; 40.6 | 19.1 | 67, 270 | 0.1% |
| 312,500/s on 4 of these machines | 2 | 391 | | 1,910 | 3.2; 32.2 | | 36, 46 | 0 |

- Shortcuts take a fifth off the bytes and 2 to 4 ms off a read. The tail is no better: the long waits above came in
  the first two seconds, and the last second of all three builds had a p99 of 97 to 105 ms.
- They cost a quarter to a half more packets, and the driver 6 to 12% more CPU. Rounds of 1 ms gained nothing clear, so the cheaper stayed.
- Twice the load brought twice the drivers, and so 11% more packets. Those between machines are one for each link and beat at most.

One machine's profile at 5 million a second, in µs an event:

| | 64 machines | 4 machines |
|---|---|---|
| Nodes' cores | 30.1 | 25.8 |
| Nodes' disk threads | 4.2 | 3.2 |
| The switch | 6.4 | 2.8 |
| of it, the kernel | 2.0 | 1.2 |
| of it, copies and the cipher | 0.9 | 0.4 |

## A paused machine

Sixteen one-node machines as 4 × 4, on 12 cores of one host, served 50,000 a second to two clients with shortcuts. One machine was
paused for 4 s, and in a second run another. No request failed. The bystanders' p99 was 25 to 30 ms in every second, and usually 28.
In the crate's own test, a paused hop makes one bundle of streams 60 ms late, and the next ones take the other path.
No pause was tried on separate machines, and shortcuts were not measured on one-core machines or on more than 64.

## What was not built

| Idea | Why not |
|---|---|
| The second path only when the first is late, for all traffic | One path with no fallback at all is the most that it could gain: 8% of the switch, 1% of the machine. That agrees with [grid-paths.md](grid-paths.md), whose commit has the whole design. A bystander would wait for a timer |
| End a client's channel at its ways | The two copies must still be matched at the far machine, so each frame would need the numbers that its bundle has now. A way has few clients' bundles to merge: two, with 70 clients. With 2,000 small game servers it may pay, and that was not measured |
| Acknowledgements that ride with data | They did already. The bare ones now take 8 bytes |
| One watermark for each machine | At 512 nodes a node gets 6,400 a second. All the functions that they pass through, with every other frame's share, take under 1 µs of an event's 41. They still grow with the square of the nodes, so at 2,000 they may take 4 to 8% |
| Updates as differences | About 100 bytes an event. A replica that has been fetched meanwhile has another base, and the owner would compare every view |
| Shorter batches' heads | About 30 bytes an event |
| Log entries that cross once less | Each follower is on another machine, a direct link away, and needs its copy |

## Faults that the simulator found

A seed of the simulator broke the grid's contract, in code that 76422ca has too. A bundle outlived its switch on a slow hop,
and arrived after the news of the restart. Its channel took the old epoch for the current one, so the frames that were lost
behind it were not told of. Now a channel that hears an epoch which differs from any other asks again itself (8958415).

Shortcuts had a fault of their own. A client whose only open link was a shortcut used it just for that row and column, so a
request to any other machine waited 100 ms to be sent again. The `isolation` checker caught it. Any open way now stands in.
