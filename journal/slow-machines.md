# Slow machines, and those that return

**Problem.** On 144 machines the same load took 1.6 cores on one and 5.3 on another, and nothing moved it. A machine that came back
was handed all its shards in one tick, while it was still catching up.

| Question | Rejected | Chosen |
|---|---|---|
| What is measured? | CPU time, which says nothing of a stolen core or a slow switch | How late the log's frames are, by the middle peer, plus the time that work is left over |
| What moves? | A shard's home, which costs up to four copies and takes the slow machine's own CPU | Only which member owns it |
| Who takes it? | The three partners, equally | By their delay, and they pass on what is over an eighth |
| When does it come back? | As soon as the machine is calm, which it always is once it is empty | After a minute, an eighth at a time. The wait doubles at each relapse. |
| Who paces a return? | Each owner, who cannot see the others | The receiver, one shard at a time |

The rejected options were reasoned, but for equal partners, which is `fafb410`.

Sixteen eight-core virtual machines with 128 nodes ran the standard mix, pinned to some of their cores. One then lost two thirds of
those. Each row is one run with no wrong answer, on five different fleets. The new builds had no link-time optimisation. Times are the worst stream's p99 in ms.

| Build | Cores; events/s | Errors | They ended after | p99 before; median and worst second from 30 s on | What happened |
|---|---|---|---|---|---|
| `76422ca` | 6 → 2; 1.4 million | 0 | | 40; 38, 39 | Too light to show the fault |
| `fafb410` | The same | 0 | | 42; 50, 71 | Nothing was lent, at 4.6 ms against 4.0 |
| `76422ca` | 3 → 1; 1.4 million | 504,572 | 9 s | 60; 115, 154 | 66 takeovers |
| `da7ddeb` | The same | 59,294 | 13 s | 62; 57, 74 | The swamped machine showed 10.5 ms against 5.1, and the threshold was 14 |
| With a lower threshold | The same, on a slower fleet | 477,754 | 8 s, then again | 75; 112, 138 | A partner that was already the slowest got ten shards, and refused work for the rest of the run |
| `a2deab4` | 3 → 1; 1.2 million | 359,480 | 9 s | 108; 98, 210 | This fleet was at its peak, and had errors before the fault |
| | The same | 638,682 | 9 s, and 71 more later | 112; 105, 280 | |
| | The same, on the director's machine | 634,770 | 11 s, then a trickle | 117; 138, 193 | |
| `bdca1e1` | 6 → 2; 1.7 million | 130,986 | 5 s, and 4,379 more later | 202; 129, 153 | Empty after 5 s. The drivers ran up to 239 ms late, and there were 118 errors before the fault. |

**No run has yet met the aim in full,** which is no error after 10 s and every second's p99 within 1.5 times the usual. The three on `a2deab4`
were not at a load that the rest could carry. In them a machine whose work waited 400 ms took three steps to empty, and one that had
borrowed gave up only that. Since `bdca1e1` such a machine lends everything at once.

The wrong guess was that a swamped machine stands out tenfold. It batches more and refuses the rest, so its mean delay may only double.

With all sixteen on one core and 45% of requests refused, nothing moved in 25 s. One machine lent 22 shards as that
load began, because its report came first, so a machine must now look slow for half a second. Before lending stopped for a swamped cluster, 67
shards had moved in 70 s of an even overload.

## Two more runs

[Performance](../docs/performance.md) has both. In the first, two cores almost carried the load. Work waited 12.4 ms against a usual 6.3, which is just at the
threshold, so nothing was lent for 11 s, and the queues began to refuse after 9. Since then a [backlog may pass](overload.md#waiting-before-refusing), which also
lets the delay show, and a full machine's beat grows longer. Neither was tried on that case, as no more machines could be had. The rules for lending are unchanged.

Lending can do harm in a small cluster that is nearly full. With one of four one-core machines paused, another lent nine shards to the last two, and 21,660 requests failed.
Two runs like it had no error. The director judges a borrower's room by its delay alone, and not by its spare CPU.

## Mild delays

Sixteen equal one-core machines on shared hosts lent 19 to 35 shards in 5 s with no fault, mostly for delays of 11 to 40 ms against a usual 7 to 10. Each loan lasts a minute, so they piled up.
In a rolling restart one machine then had twelve shards to hand over, a partner got seven of them, and 18,500 requests were refused.

A machine that refuses nothing, and is under 45 ms later than the middle one, must now look slow for 10 s, and not half a second. From 30 ms on, that wait shrinks evenly: a machine at 43 ms had waited twenty times as long as one at 45. The price is that a lasting mild delay is borne for that long.

One hot shard also swamped two borrowers in turn, since loans go by the number of shards and not by their load. That was [mended later](patience.md#loans).

## Rolling restarts

With that change, the sixteen machines served 20,000 events a second each with no error. But rolling restarts at 40 and 56% of the peak still refused about 21,000 and 23,000 requests, at one or two of the sixteen stops.

| Cause | Change | In a test |
|---|---|---|
| A stopping node gave each shard to the next in its line. Borrowed shards share a line, so one partner got most. | Each goes to the member that will own fewest. Nodes tell their counts in the log's headers. | Partners end with 4, 4 and 4, where they had 9, 3 and 0 |
| The heir's queue refused for 0.3 s, and its clients for 3 s more. A limit regrew quickly only to what the shard had lately taken, which a new owner does not know. | It regrows to the usual load from before the limit, or for a new owner to what was offered, and faster | Half a second after the backlog, all of the load is taken, where a fifth was |

Neither change has been run on separate machines, and an heir can still refuse work while its backlog lasts.
