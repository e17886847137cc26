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
| `f5377c3e`, guided, with shards placed by count | 100,000 | 4.5% | 0.9% | 254 | 9, 179 ms |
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
