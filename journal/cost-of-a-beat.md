# Where the time goes, now that the instructions are few

## The problem

`town` had lost 46% of its instructions since 0.3.0, and only 16% of its time. `world` and `market` were also short of their goals.
We supposed that the rest was misses of data, which loading ahead would hide. **That guess was mostly wrong.**

All runs are of four nodes on four machines, with `quick` builds, on AMD EPYC virtual machines. No run had a wrong answer or lost an item.

## The account

These are shares of all server CPU, from one profile each of `492d68c6` on a busy host. The machine has no hardware counters, so stalls are known only by where the samples fall.

| Cause | `world`, 200,000 | `market`, 120,000 | `town`, 80,000 |
|---|---|---|---|
| The engine, with its calls to the owner | 17 | 6 | 25 |
| The rest of a turn: queues, loading ahead, records, outcomes | 19 | 25 | 18 |
| Handlers that wait, outside the engine | 8 | 1 | 5 |
| Decoding and admitting requests | 8 | 6 | 5 |
| Other nodes' messages, and releasing outputs | 11 | 17 | 9 |
| The log's own code | 4 | 6 | 6 |
| The switch's own code | 8 | 10 | 8 |
| TCP | 6 | 6 | 6 |
| Writing and syncing the log | 5 | 5 | 6 |
| The thread that makes and saves snapshots | 6 | 5 | 2 |
| Page faults and huge pages | 3 | 3 | 2 |
| All else | 6 | 9 | 8 |

These runs had no TLS. `memmove`, spread over several rows, has 8 to 14%. [The floor](cost-and-floor.md) is 3.8 to 5 µs for `world` and 9 for a purchase, against 11 and 15 at the peaks below.

- **No place stalls for long.** The hundred hottest instructions have 13 to 16% of the samples, and the hottest has 0.8%.
- **The code is cold.** Samples fell on 9,000 lines of it in `world` and 9,900 in `town`, which is 600 KB. The first instructions of functions have 7 and 10% of them.
- **A pause cools it, and loading it ahead does not help.** A trial program ran 480 KB of branching code in 34 µs. After a pause of 0.4 to 1.5 ms it took 60 to 78 µs, whether it had slept or spun, and whether or not it first prefetched the code. We take the loss to be the branch predictors', which a core shares with its sibling.
- On that machine a dependent miss takes 150 to 320 ns, and a page fault 2.3 µs.

So each kind of work pays once in every beat, however little of it there is. With the period forced, on a quiet host, the servers took these cores and had these worst p99s:

| Period | 2 ms | 3 ms, as built | 4 ms | 6 ms | A node's beat, by the slope |
|---|---|---|---|---|---|
| `world`, 200,000 | 3.06; 44 | 2.77; 51 | 2.66; 62 | 2.53; 88 | 400 µs |
| `market`, 95,000 | 1.92; 29 | 1.73; 37 | 1.63; 45 | 1.47; 59 | 340 µs |
| `town`, 80,000 | 2.21; 37 | 2.02; 45 | 1.88; 54 | 1.79; 73 | 315 µs |

Beats take a fifth to a quarter of the CPU. A period of 4 ms saves 4 to 7%, and breaks the limit on waits in both mixes.

## What each change gains

Prefetches were switched on and off every 80 ms within one run, 130 times each, and are known to within 1%. The others ran side by side with a cluster that lacked them, four times.
The switches and the designs that lost were in a trial, `b69bad42`. That commit is not in the history, so the trial's code was not kept.

| Change | `world` | `market` | `town` | Verdict |
|---|---|---|---|---|
| No `rep movsb` in glibc's copies | 1.4 to 1.8% | 2.3 to 3.0% | 0.9 to 4.0% | Kept |
| Load the ends of the books' queues ahead | 1.1% | 1.4% | 0.7% | Kept |
| Load sales, lanes and reservations ahead | | 0.3%, and 3% on a busy host | | Kept. They are now `Table`s, which can be prefetched. |
| Load a request's place in its session ahead | None | None | None | Removed |
| Load each `Owner` or `Group` at the start of a beat | 1% at most | None | 2% at most | Removed |
| Load 12 pieces of work ahead, and not 32 | 2% at most | None | None | Removed |
| A full node keeps freed memory for 10 s, and has even sparse spans collapsed | -0.3 to 0.8% | 1.6 to 2.2% | 2.1 to 4.3% | Removed. It takes 25 to 40% more memory. |
| Prefetch all the hot code once in a beat | Under 2% | | | Never in the product |
| A private copy of the code, in huge pages | -3 and -5% | | | Never in the product. The nodes of one host then no longer share the code in the cache. |

Two more are known only from profiles. A snapshot's tables are filled with their slots loaded ahead, which takes the search out of the profile of each load and check: 0.5% of `world`.
The allocator's stacks are four times as deep, which saves about 0.4%. We also thought that their tops competed for sets of the cache, but another stride changed nothing.

`rep movsb` copied 3 GB a second, and not 60, when the destination lay one to five bytes past the source within a page. It had 5.7% of the samples, so we hoped for more than we got. The rest is cold buffers.
`up` and `host` set glibc's threshold for their children. A node that is started by itself does not get that setting.

Rarer snapshots would save up to 3%, and were not built: a takeover would replay twice as much.

## What was measured again

Each ran once for 25 s, side by side with a cluster that lacked it.

| Without | The CPU rises by | Verdict |
|---|---|---|
| Huge pages | 5.8% in `world`, 4.3% in `town`, 2.1% in `market` | They stay, for 10 to 17% more memory |
| Foresight, and so without sales | 55% in `market` | It stays |

## The peaks

`scripts/measure --search` ran once for each build on a quiet 32-core host, with steps of 6 s. The three loads ran at the same time, on cores of their own and one disk. The newer build's driver drove both.
That build is this page's changes on top of `2188ac17`.

| Load | 0.3.0: a second; for each core | Now | For each core, as a multiple | Goal |
|---|---|---|---|---|
| `world` | 170,000; 64,489 | 257,300; 90,627 | 1.41 | 1.5 |
| `market` | 71,800; 30,636 | 176,000; 65,652 | 2.14 | 2 |
| `town` | 57,400; 28,171 | 79,700; 40,835 | 1.45 | 1.6 |

A search ends at its first broken step, so one stall can lower it. 0.3.0 has held 200,000 in `world` [on other days](against-0.3.0.md), at up to 76,000 for each core.
`town` stops for its waits and not for its CPU: at 140,000 it had no error and 43,130 for each core, with a p99 of 64 ms.

These are answers for each core at fixed rates, in one run each:

| Load | 0.3.0, eight nodes | Now, eight nodes | Multiple | 0.3.0, four nodes | Now, four nodes | Multiple | Four nodes against eight, now |
|---|---|---|---|---|---|---|---|
| `world`, 160,000 | 44,824 | 52,981 | 1.18 | 60,461 | 74,030 | 1.22 | 1.40 |
| `market`, 80,000 | 21,064 | 31,930 | 1.52 | 29,247 | 51,980 | 1.78 | 1.63 |

0.3.0 broke the limit on waits in all of those but `world` on eight nodes.

## The guided build, and other systems

`scripts/build` trained on `world`, `market`, `town`, the city and HTTP, and took 55 minutes on three busy cores. It was built from `f5377c3e`, the newer build above. That commit was not kept, though the changes marked as kept above were.
It took turns with the other systems on the same cores, drivers included, for 8 s each. **The host was overloaded, and all but one of Lanternfall's runs broke the limit on waits.**
The first two rounds had three cores, and the third had eight. Figures are for each core and second.

| Load | Program | Three rounds |
|---|---|---|
| Purchases, at 60,000, 60,000 and 150,000 a second | Guided | 57,210 / 53,087 / 56,416, the last with 2.6% errors |
| | `quick` | 43,774 / 43,884 / 52,340 |
| Purchases, in batches of 4,000 | TigerBeetle 0.17.9 | 38,144 / 41,041 / 37,536 |
| Purchases, with 2,560 in flight | SpacetimeDB 2.10.1, with thin link-time optimisation | 39,752 / 26,179 / 26,739 |
| `world`, at 80,000, 80,000 and 200,000 | Guided | 79,429 / 77,327 / 88,605, the last with 0.6% errors |
| | `quick` | 60,889 / 63,601 / 72,711 |

The guided build gains 1.22 to 1.30 times in `world`, and 1.08 to 1.31 in `market`. That includes link-time optimisation.
It is a few percent too high: the `quick` program was `b69bad42`, which lacks the switch's changes of `2188ac17`, and it had frame pointers.
TigerBeetle made 53,000 to 60,000 [on another day](runs/figures-to-02a30da1.md#other-systems), so the lead over it needs a quiet host to confirm it.
