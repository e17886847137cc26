# The switch on real sockets

**Problem.** With a switch between every node and the network, each hop crosses two more boundaries between threads. That
could cost a lone request its latency, and a busy machine the CPU that the grid saves.

All figures are from three cores of a shared 32-core virtual machine whose load average was 40 to 70, with TLS and a build
without link-time optimisation; 5364db3 was its release build. Rivals alternated, and every answer was checked.

## Unix sockets or shared memory

A profile of all server processes under the standard mix, at 9a38bba, with 4 machines. One run of 3 s each, in percent.

| | 16 nodes, 25,000/s: of the switch | of all | 8 nodes, 50,000/s: of the switch | of all |
|---|---|---|---|---|
| The switch | 100 | 20 | 100 | 26 |
| Its own code and libraries, without the cipher | 42 | 8.4 | 38 | 9.9 |
| TCP | 23 | 4.6 | 25 | 6.5 |
| Sleeping, polling and timers | 19 | 3.8 | 24 | 6.2 |
| The cipher | 3.5 | 0.7 | 3.7 | 1.0 |
| Unix sockets, moving bytes; "of all" adds the nodes' side | 4.5 | **2.0** | 3.5 | **2.1** |
| Unix sockets, waking the reader; the same | 5.5 | 1.5 | 3.8 | 1.7 |

Shared memory would save at most the 2%, since a sleeping reader must still be woken. These loads are also the sockets'
worst case, as their cost is for each batch and a full machine's batches are larger. It would need `unsafe`, and its own way
to notice a dead peer. **It was not built.**

The socket is asked to report room only while it is full. Otherwise Linux wakes the writer each time that the reader reads.

## A lone purchase

Median milliseconds at 50 purchases a second, on five machines, with the logs in memory. Commit bcc622f has both ways to
house a lone node's switch.

| | Three runs | Mix at 40,000/s: answers for each core second | Its worst stream's p99, ms |
|---|---|---|---|
| 5364db3 | 0.98, 1.02, 0.87 | 50,900, 49,100 | 28, 32 |
| The switch on a thread of its own | 2.04, 1.54, 1.49 | 19,400, 19,000 | 24, 23 |
| **The switch on the core's thread** | 1.61, 1.28, 1.21 | 20,400, 20,400 | 21, 18 |

A purchase makes about eight hops, and a thread between adds two wake-ups to each. Sharing the core's thread also makes the
switch wait for the core's turns, but its neighbours have a second path. It was kept. At 9a38bba:

| Logs | 5364db3 | One node on each machine | Two nodes and a switch process on each |
|---|---|---|---|
| In memory | 0.95, 1.00, 0.96 | 1.21, 1.23, 1.26 | 1.62, 1.60, 1.66 |
| In memory, at f9f745a, on a busier host | 1.39, 1.18, 1.16 | 1.97, 1.83, 1.68 | 1.91, 2.02, 2.28 |
| On a shared disk | 1.52, 1.53, 1.57 | 1.88, 2.09, 2.43 | 2.25, 2.51, 2.62 |

**So the goal that a lone purchase take no longer is missed,** by 0.25 to 0.9 ms for lone nodes and 0.5 to 1.1 ms behind a switch process.
A client's request now also passes through one of its two machines, unless that holds the stall. Using one path in place of two changed
nothing (1.27, 1.48). A switch that spins was not tried. Fewer legs in the purchase itself could close the gap.

## The middle of the range

The second column above was a surprise: at a load that is neither light nor full, five nodes cost 2.5 times what they had. The pacers
engaged only from 2 MB/s, so each switch spent most of its packet budget.

| A pacer engages from | Mix at 40,000/s: answers for each core second | Packets/s | 700 purchases/s: median, ms |
|---|---|---|---|
| 2 MB/s | 22,400 | 6,300 | 1.1 |
| **1 MB/s** | 25,000 | 4,700 | 1.1 |
| 500 KB/s | 25,600 | 3,800 | 2.8 |
| 250 KB/s | 26,600 | 3,500 | 9.2 |
| 5364db3 | about 49,000 | | 5.8 |

One run each. The threshold was a smaller part than guessed. 1 MB/s is the lowest at which one caller, buying as fast as it
can, would not be paced. With the switch on its own thread, a gap of 2 ms in place of 1 gave 28,000 against 24,000, and cost 10 ms of p99.

Much of the rest is the node's own turns: 1,600 a second, not 490, since each finished sync and each timer starts one. A trial in which a busy node woke only for
its switch halved its turns and syncs. It gave 24,700 against 20,200 with the logs on disk, and 23,200 against 22,100 in
memory. The worst p99 went from 62 to 37 ms in the first pair, and from 33 to 47 in the second. Commit 64567df then
let a busy node rest but still acknowledge its syncs at once.

## Other choices

| Question | Choice | What lost |
|---|---|---|
| Who may use the Unix socket? | An abstract name, and each side signs the other's challenge | A file in a private folder: the credentials may be read-only, and paths are limited to 107 bytes. The user id alone: containers on one network often share it. Showing the node token: whoever took the name while the switch was down would get it. |
| One clock? | The node checks the switch's reading against its own when it attaches | Trust. A time namespace would shift every age silently. |
| How does a switch get the map? | From its nodes, and it takes no callers without one | Its own copy on disk, and a hosts file that joiners lack |
| Old worlds with several nodes on a host | Founders move to the shared port, since their addresses come from the hosts file. A world with joiners keeps a port for each node, and says so. | Rewriting the stored map. Joiners would need a seed or a working directory at the very start at which neither can be reached. |
| Status, logs and usage | Questions ride the grid | An HTTPS connection to every node for each question, which a log stream opened four times a second. Delegates remain, to merge pages. `/metrics` asks no other node. |

The planner first chose a moved shard's heir by counting all of its machine's shards, including those still on their way. In
a growth from 8 machines to 64, one backer became first in line for 12 shards of 16. It now counts only those in place.
