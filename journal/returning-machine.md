# Why a returning machine hurt everyone

**Problem.** A machine that failed cost only its own objects a failover. But when it came back, requests that needed nothing of it were
refused for seconds. On 144 machines, a pause of 4 s ended in 115,000 refusals, and bystanders' p99 went from 69 to 671 ms.

All runs here are of the standard mix on two million objects, with TLS, on eight-core virtual machines with eight nodes each. One machine is
paused for 4 s, cut off for 5 s, and loses power for 5 s. Each row is one run on its own fleet, unless it says otherwise, and machines differ twofold.

## Three causes, one behind the other

| Build | Machines, and events a second | Refused after the pause; the cut; the power loss | Bystanders' worst p99 on each return, ms (usually 40) | Longest wait, ms |
|---|---|---|---|---|
| `76422ca` | 16, 1,300,000 | 175,000; 19,000; not run | 1,007; 897 (one driver's) | 1,393 |
| The grid's backlog goes once (`f2d8bb8`), same fleet | 16, 1,300,000 | 1,892; 16; 0 | 360; 200; 163 | 545 |
| The log's backlog is rationed (`0058c2a`) | 16, 900,000 | 0; 10,053; 0 | 130; 270; 67 | 414 |
| A follower is probed once | 64, 3,500,000 | 0; 0; 0. But 28,440 while it was paused | 121; 67; 67 (usually 63) | 532 |

The last fleet refused 0.3% at 5,000,000. Its 28,440 came from one machine whose frames were 90 ms late just after the failover, and whose shards then held their clients
back for 3 s. The 10,053 before had that shape too. On the last fleet the director's machine also lost power a second after a drain, and three machines restarted in turn,
with no error and no wait over 444 ms. Two changes came later: a stall now throttles less, and a ration no longer ends in a burst. [The last section](#three-runs-of-each-fault) measures them.

**The grid.** Each channel kept up to 5 s of frames, and sent them all at once on two or three paths, through machines that had nothing to do with it.

| Option | Outcome |
|---|---|
| Use only the direct link while much is kept | In a first trial on four machines, refusals fell from up to 94% to between 0 and 4%. But it sends into the very link that may be broken, and does nothing for machines that have no direct link. |
| **Probe every path with 32 KB, and send the rest on one that the peer has heard** | Chosen. Three bits in each acknowledgement say which copies came. The window then doubles with each round trip. |
| Duplicate whatever is at the front of the window | Built first. On a quick link everything is at the front in its turn. |
| **Give up a machine's backlog after 1 s, not 5** | Chosen. By then its shards have other owners, and its replicas are too old to use. The reset also ends its subscriptions, so nothing more gathers. Clients keep 5 s, since a reset costs them emits. |

A detour was drawn afresh for each round. When a machine's links to several others stalled together, some draws met another stalled
link, and each cost 100 ms. A channel now keeps its detour until an acknowledgement is late again.

**The log's backlog.** A follower is behind in all its shards at once, and each owner sent twelve appends of 128 KB for each. One of them was then
silent for 319 ms, and lost three shards. A follower that the quorum can spare now gets 1 MB/s and three times the shard's live rate.
A fixed rate would never catch a hot shard. A smaller window would still run as fast as acknowledgements come. Sending it as `Bulk` would let
heartbeats pass it, and the log takes that for a loss.

**The log's probes.** After that, the owners' switches still ran flat out for 100 to 150 ms on each return, and sent 10 MB more than the rations allow. The
follower answers a second of old heartbeats at once, and each answer made the owner probe again with a full append. An answer now counts only if its
heartbeat left after the last probe, and a probe holds 16 KB.

**A ration does not know how much CPU is spare.** In the simulator, with one slow core for each machine and 2 MB/s of entries in each shard, the longest write took 9 ms
as a rule, 220 ms on a return with no ration, and 42 to 57 with it. Twice the live rate, with smaller bursts, gave 24 to 35 ms and a longer catch-up. The story that is kept has half that load.

## Wrong guesses and spoilt runs

- **Sending nothing to a follower that is away,** so that the grid would hold no backlog of entries, changed nothing in that story, and was not kept.
- **Stale frames making the returning node refuse** was expected to matter. It owns nothing for its first two seconds, and every refusal that was traced came from an owner that it follows.
- **1,300,000 a second was taken for 70% of the peak,** since 1,900,000 were all answered. But on the next fleet, at that rate and with no fault, two slow machines
  lost touch with a quarter of their peers for 100 to 500 ms at a time. Such stalls then caused 18,000 refusals for one driver, six seconds after a return. The peak within the limits is about 1,300,000.
- To rule out the hosts' first touch of memory, one run touched 12 GB on each machine beforehand, and also had rows of four. Two machines' networks all but stopped, before any fault,
  and 3.4 million requests were refused in 16 s. The cause was not found.

## Three runs of each fault

Two more fleets of 64 ran each fault three times at 3,500,000 a second, but for one rolling restart on the first. Both were slower than the fleet above, with a usual p99 near 110 ms against 60. Eleven of the 28 runs met the whole goal. Six had failed requests, 16 had a wait
over 700 ms, and in two the bystanders' p99 more than doubled. No answer was wrong. Fleet A ran `013f19e`, and fleet B `f22565b` with the trial change below. In fleet B's third pause, cut and
power loss, the machine had lent all but 6 of its shards.

| Fault | Fleet | Failed requests | Longest wait, ms | Bystanders' worst p99, ms |
|---|---|---|---|---|
| A pause of 4 s | A | 0 / 0 / 0 | 632 / **833 / 716** | 172 / 181 / 117 |
| | B | **110 / 128** / 0 | **812 / 753** / 514 | 125 / 124 / 145 |
| Cut off for 5 s | A | 0 / **160 / 9,544** | 656 / **909 / 1,162** | 135 / 189 / 161 |
| | B | 0 / 0 / 0 | **780 / 917 / 706** | 129 / 126 / 133 |
| No power for 5 s | A | 0 / 0 / 0 | 687 / **700.2 / 823** | 122 / 131 / 116 |
| | B | 0 / 0 / 0 | **755 / 762** / 506 | 118 / 133 / 120 |
| The director's machine loses power a second after a drain begins | A | 0 / 0 / 0 | 553 / 668 / **1,114** | 147 / 210 / **510** |
| | B | **1,067** / 0 / 0 | **741** / 696 / **709** | **240** / 162 / 137 |
| Three machines restart, 6 s apart | A | 0 | 424 | 164 |
| | B | **1,572** / 0 / 0 | 639 / 307 / 594 | 134 / 125 / 121 |

The throttle's 28,440 refusals did not recur in six pauses. What still misses:

| Miss | What the logs show |
|---|---|
| 160 and 9,544 failures after a cut | One partner took 27 shards, where a power loss gave each 10 or 11. Its nodes had twice their work and all of the backlog, which waited up to 489 ms, and their queues refused. |
| Waits of 700 to 830 ms with an even spread | The elections were won after 320 to 510 ms of silence. The rest is loading and the backlog, which were not timed apart. |
| 31 to 1,572 refusals, four times on the second fleet | Each time one machine that was no partner of the failed one found its frames 48 to 84 ms late, and throttled. One case came before any fault. Its host may have stalled it, but that was not sampled. |
| 128 failures 2 s after a pause began | A partner's queue was full. Shards were also being lent near it. |
| A wait of 1,114 ms, and a bystanders' p99 of 510 | It came 4 s after the director's machine returned, as the drain ended and seven switches closed links that the map no longer called for. The cause was not found. |

**Why one partner would get everything.** Only the longest log can win. A cut does not reach all links at one instant, so the partner that heard the machine last has the longest log of
every shard. The log's simulator shows this with links that fail 40 ms apart. The fleets' logs fit it, but do not record the logs' lengths.

| Option | Outcome |
|---|---|
| The winner hands the shard to the first in line as soon as its term is open | It takes about three round trips, and at 40 ms it broke the test that a failover takes under 600 ms. |
| The same, only if the term opened within 35 ms (`22f84d8`) | It passed the log's tests and 600 seeds. On the second fleet it passed on three shards in all, and one partner still took 31 of 37. Perhaps terms opened more slowly than that. Removed. |
| A voter sends the first in line the entries that it lacks, before the election | Built later. See [takeover-backlog.md](takeover-backlog.md). |

On three cores, with four machines at 40,000 a second, a pause of 4 s ended in no error in two runs. `76422ca` took turns with them, and failed 91,047 and 26,657 requests.
At 80,000, which those cores barely carry, 146,387 failed from the pause until the run's end 9 s after the return.

An operator could name the machine each time: all 735 takeovers for silence in the collected logs named the failed one, and `status` listed it as down and named the
machines that had lent shards. But a machine that loses power loses its latest log lines, and the director's `slow machine` lines went that way.

## A return on 184 machines

On [the whole world's fleet](first-fleets.md#4-what-does-the-whole-world-do), 37,000 to 49,000 requests failed in each of the four seconds after four machines returned. That is about half of those machines' share, or most of one driver's. Its logs were not kept, and **the errors did not show again on a smaller scale.**

| Try, on `685fb724` | Result |
|---|---|
| 36 simulated machines in a grid. One loses power for 3 s, and its messages are counted by kind. | No error. In no quarter of a second did it send over 1.3 times its usual bundles, so no storm of subscriptions, ties or resends comes with a return. |
| Nine machines of three real nodes on one host, at 45,000 a second. One has a single core, and crashes for 10 s. | No error. Its shards' longest wait at the return was 310 ms, and bystanders' p99 stayed within 1.2 times the usual. |
| Sixteen such machines of two nodes, short of cores | No error |

Ten of 484 one-core machines later crashed for 10 s, on `d5e84c5f` at 10,000 events a second each. Eight of them logged no refusal or throttle after their return, and the other two logged two such lines each.
That run's errors came mostly from one starved driver, which failed to send tens of thousands of requests a second. Two heirs also refused about 25,000 each, after inheriting three shards from one machine.

So there are two guesses. One driver may have stalled at the time of the return. Or the machines were slow while their caches were cold, and their shards throttled half of their load, as [on slowed hosts](slow-hosts.md#the-throttle-hid-the-sickness). The change there covers new owners too.
