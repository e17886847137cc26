# The arena, sales and the new watches, against 0.3.0

Three pieces of speed work had been timed only on busy hosts: [first slices](first-slices.md), [the cost of a purchase](cost-of-a-purchase.md) and [many watches](many-watches.md).
Here `e5706467`, which has all three and every other change since the release, took turns with 0.3.0 (`b9587499`) on a quiet 32-core machine. No change was timed by itself.

Both were release builds with `CARGO_PROFILE_RELEASE_LTO=thin` and `CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16`. Each run had a new cluster of four nodes on four machines, with logs synced to one ext4 disk.
The newer build's driver and workloads drove both, and 0.3.0 went first in each pair. **No run had a wrong answer or lost an item.**

```sh
scripts/measure world --rate 200000 --seconds 8 --nodes 4 --machines 4 --program NEW --servers OLD
```

The machine was an AMD EPYC virtual one that ran nothing else, but its host had other tenants. Its cores waited for the host's for 6 and 7 s in all during the newer build's second and third rounds,
and for under 0.4 s in every other round. The same build's figures differ by up to a third.

## The mixes and purchases

No run had an error. **Bold** marks a p99 past the limit of 50 ms.

| Load and rate | Build | Answers a second for each core | Median, ms | Worst stream's p99, ms | Each pair's ratio |
|---|---|---|---|---|---|
| `world`, 200,000 | 0.3.0 | 74,915 / 71,935 / 66,239 | 12.9 / 13.1 / 14.1 | 40 / **68** / **60** | |
| | `e5706467` | 79,998 / 82,373 / 82,690 | 12.7 / 12.3 / 12.4 | 44 / 38 / 45 | 1.07 / 1.15 / 1.25 |
| `market`, 95,000 | 0.3.0 | 36,663 / 36,929 / 30,670 | 26.4 / 26.4 / 31.7 | **97** / **67** / **266** | |
| | `e5706467` | 52,599 / 41,478 / 50,810 | 23.4 / 25.1 / 23.8 | 39 / 45 / 41 | 1.43 / 1.12 / 1.66 |
| `town`, 80,000 | 0.3.0 | 33,120 / 32,685 / 24,708 | 12.3 / 12.6 / 15.0 | 48 / 47 / **129** | |
| | `e5706467` | 36,421 / 33,773 / 30,773 | 12.5 / 12.5 / 12.9 | 49 / 48 / **55** | 1.10 / 1.03 / 1.25 |

By the medians, `world` gains 15%, `market` 39% and `town` 3%. The ranges of `town` overlap, so its gain is not shown. 0.3.0's third round was slow in every load, which flatters the third ratios.
0.3.0 answered every request, but kept the limit on waits in only three runs of nine, so these rates are a little past its limit.

## The city

**Neither build carries `frozen` at its 40,000 events a second, although cores were to spare.** The servers used about four cores, which is one for each node, and the driver three.
Runs measured for 20 s, or for 10 s at the rate of 10,000. A dash means that over 1% of a stream failed, so it has no p99.

| World and rate | Build | Answered a second | Errors, % | Server cores | For each core | Median, ms | Worst stream's p99, ms |
|---|---|---|---|---|---|---|---|
| `frozen`, 40,000 | 0.3.0 | 37,879 / 38,558 / 37,214 | 5.7 / 4.1 / 7.3 | 4.13 / 4.06 / 4.16 | 9,163 / 9,508 / 8,948 | 72 / 63 / 89 | - |
| | `e5706467` | 38,226 / 24,665 / 34,818 | 4.6 / 38.4 / 13.4 | 3.86 / 3.82 / 4.06 | 9,893 / 6,464 / 8,575 | 50 / 171 / 93 | - |
| `frozen`, 20,000 | 0.3.0 | 19,973 | 0.2 | 3.33 | 5,990 | 31 | - |
| `frozen`, 10,000 | 0.3.0 | 9,430 / 9,997 | 6.5 / 0 | 3.51 / 3.01 | 2,685 / 3,318 | 152 / 30 | - / 260 |
| | `e5706467` | 9,976 / 9,992 | 0 / 0 | 2.69 / 2.68 | 3,707 / 3,722 | 42 / 44 | 182 / 188 |
| The full shape, 40,000 | `e5706467` | 22,671 | 43.4 | 3.88 | 5,848 | 143 | - |

- **At 40,000 the newer build was worse in two pairs of three:** the ratios are 1.08, 0.68 and 0.96. Those two, and the full shape, fell in the rounds that waited for the host. Whether the host or the build caused it is not known.
- At 10,000 the ratios are 1.38 and 1.12. These two pairs ran on another such machine, which took a quarter longer to compile. A third pair, and the newer build at 20,000, were not run for lack of time.
- **No run of the city kept the limits.** In every run, all 20 streams had a p99 over 50 ms. The most that 0.3.0 answered with no error was 10,000 a second, in one run of two.
- The newer build uses 2.7 cores at a quarter of the rate, so much of the cost does not follow the requests. No profile was taken.

## HTTP and C#

These are of `e5706467` alone, and [the page of older figures](runs/figures-to-02a30da1.md#over-http) has their commands and every run.
The HTTP runs ended each of the three rounds, and the slow second ones fell in a round that waited for the host. So did all the C# runs, which ended the third.
In the second round, asyncio missed both of its goals. Neither C# runtime kept every tick under 2 ms, and most slow ticks had no garbage collection.

They replace these runs on an overloaded host, with `quick` builds. C# had two cores and commit `17b313d0`. Over HTTP, the nodes had three cores and the client one.

| Runtime | Median tick, ms | p99, ms | Ticks of 600 that took 2 ms | Those with a garbage collection | Controls that took 2 ms |
|---|---|---|---|---|---|
| .NET 10 | 0.69 / 0.65 / 0.70 | **8.2** / **3.3** / **3.5** | 37 / 16 / 15 | 5 / 2 / 3 | 21 / 10 / 8 |
| Mono 6.12 | 1.42 / 1.42 / 1.46 | **5.1** / **3.9** / **11.7** | 48 / 38 / 88 | 15 / 13 / 14 | 25 / 14 / 55 |

| In place of the last two options | Events a second | The servers' µs for each | The client's µs for each |
|---|---|---|---|
| `--client asyncio --connections 2000` | 10,758 / 13,847 / 11,535 | **42** / 29 / 29 | 92 / 71 / 82 |
| `--client typescript --connections 2000` | 15,963 / 22,838 / 32,099 | **45** / **31** / 24 | 51 / 38 / 28 |
| `--client threads --connections 256`, Python's `Client` | **4,375** / **6,035** / **6,067** | **113** / **70** / **93** | 176 / 136 / 147 |
| `--batch 250 --connections 4`, from `wrk` | 73,062 / 57,000 / 111,000 | 28 / 24 / 19 | 2 to 3 |

## Again, at `ae96bffa`

The later `ae96bffa` took turns with 0.3.0 by the same method, on another such machine: the same kind of build, four nodes, logs synced to ext4, the newer driver for both, and 0.3.0 first in each of three pairs.
Each round ran `market`, `world`, the city and `town`, in that order. The city measured for 10 s and the others for 8 s. No change was timed by itself. **No run had a wrong answer or lost an item.**

| Load and rate | Build | Answers a second for each core | Median, ms | Worst stream's p99, ms | Each pair's ratio |
|---|---|---|---|---|---|
| `world`, 200,000 | 0.3.0 | 76,035 / 64,352 / 66,876 | 12.7 / 17.3 / 13.8 | 44 / **1,237** / **58** | |
| | `ae96bffa` | 81,004 / 77,636 / 80,205 | 11.5 / 11.6 / 11.5 | 41 / 42 / 40 | 1.07 / 1.21 / 1.20 |
| `market`, 95,000 | 0.3.0 | 36,983 / 30,887 / 37,151 | 26.2 / 31.5 / 26.2 | 49.7 / **121** / **57** | |
| | `ae96bffa` | 59,429 / 62,363 / 49,920 | 22.1 / 21.8 / 23.8 | 33 / 34 / 35 | 1.61 / 2.02 / 1.34 |
| `town`, 80,000 | 0.3.0 | 32,467 / 35,061 / 30,520 | 12.5 / 12.2 / 12.9 | **50.4** / 47 / **203** | |
| | `ae96bffa` | 38,066 / 41,810 / 36,530 | 11.5 / 11.5 / 12.2 | 49 / 44 / 48 | 1.17 / 1.19 / 1.20 |
| The city, `frozen`, 40,000 | 0.3.0 | 7,548 / 5,132 / 8,315 | 105 / - / 85 | - | |
| | `ae96bffa` | 10,321 / 11,702 / 9,682 | 39 / 25 / 59 | - | 1.37 / 2.28 / 1.16 |

| Load | Build | Answered a second | Errors, % | Server cores | Driver cores |
|---|---|---|---|---|---|
| `world` | 0.3.0 | 199,916 / 195,802 / 199,658 | 0 / **0.84** / 0 | 2.63 / 3.04 / 2.99 | 1.69 / 2.13 / 1.88 |
| | `ae96bffa` | 199,982 / 199,935 / 200,049 | 0 / 0 / 0 | 2.47 / 2.58 / 2.49 | 1.84 / 1.86 / 1.84 |
| `market` | 0.3.0 | 95,024 / 94,381 / 94,959 | 0 / 0 / 0 | 2.57 / 3.06 / 2.56 | 0.78 / 0.89 / 0.77 |
| | `ae96bffa` | 94,968 / 95,000 / 95,023 | 0 / 0 / 0 | 1.60 / 1.52 / 1.90 | 0.73 / 0.71 / 0.86 |
| `town` | 0.3.0 | 80,008 / 79,980 / 79,988 | 0 / 0 / 0 | 2.46 / 2.28 / 2.62 | 0.97 / 0.91 / 1.03 |
| | `ae96bffa` | 80,003 / 80,018 / 80,051 | 0 / 0 / 0 | 2.10 / 1.91 / 2.19 | 0.94 / 0.89 / 1.01 |
| The city | 0.3.0 | 31,869 / 19,243 / 33,978 | **20.0** / **51.9** / **15.1** | 4.22 / 3.75 / 4.09 | 2.68 / 2.86 / 2.82 |
| | `ae96bffa` | 36,336 / 37,761 / 34,231 | **9.0** / **6.1** / **15.5** | 3.52 / 3.23 / 3.54 | 2.66 / 2.48 / 2.83 |

- By the medians, `world` gains 20%, `market` 61%, `town` 17% and the city 37% for each core. In no load do the two builds' ranges overlap. Outside the city, the newer build kept the limits in all nine runs, and 0.3.0 in three.
- **The city is still not carried.** In every run of both builds, all 20 streams broke the limit on waits. In the third pair, the newer build failed a slightly larger share than 0.3.0. The kinds of error were not recorded, and no profile was taken.
- **`world` shows no gain over `e5706467`,** whose median above is 82,373 against 80,205 here. 0.3.0's best runs are alike on the two machines, and against its best run here the newer build gains only 2 to 7%. The two newer builds did not take turns.
- **The machine's speed varied,** although its cores waited for the host's for under 0.3 s in every round. 0.3.0's second round was slow in `market`, `world` and the city, and the driver used more CPU there too, so the ratios over 2 are flattered. The newer build's third round was its worst in `market`, `town` and the city, again with a costlier driver.
- 0.3.0 failed 15 to 52% of the city here, and 4 to 7% above, where it measured for 20 s. So the city's figures of the two sections cannot be compared.

The city at lower rates, its full shape, HTTP and C# were not run again.

## Again, at `02a30da1`

The later `02a30da1` took turns with 0.3.0 by the method of the last section, on another such machine. No change was timed by itself. **No run had a wrong answer or lost an item.**
The driver of `02a30da1` drove both builds, so [the driver's own change](load-driver.md#a-cheaper-driver) is on both sides, and the ratios leave it out.
That change also spares the servers some wake-ups, so these figures cannot be compared with those of the sections above.

| Load and rate | Build | Answers a second for each core | Median, ms | Worst stream's p99, ms | Each pair's ratio |
|---|---|---|---|---|---|
| `world`, 200,000 | 0.3.0 | 78,647 / 70,703 / 54,055 | 12.4 / 13.1 / 28.0 | 43 / **51** / - | |
| | `02a30da1` | 82,629 / 88,845 / 74,180 | 11.3 / 10.8 / 12.0 | 37 / 33 / 43 | 1.05 / 1.26 / 1.37 |
| `market`, 95,000 | 0.3.0 | 41,757 / 35,183 / 32,562 | 25.0 / 28.0 / 29.7 | 42 / **68** / **142** | |
| | `02a30da1` | 69,208 / 63,784 / 53,577 | 21.2 / 21.6 / 22.5 | 31 / 31 / 33 | 1.66 / 1.81 / 1.65 |
| `town`, 80,000 | 0.3.0 | 37,663 / 31,748 / 29,766 | 11.8 / 12.6 / 12.9 | 44 / 48 / **88** | |
| | `02a30da1` | 43,790 / 40,374 / 43,321 | 11.0 / 11.2 / 11.0 | 41 / 42 / 42 | 1.16 / 1.27 / 1.46 |
| The city, `frozen`, 40,000 | 0.3.0 | 8,729 / 6,616 / 5,940 | 95 / 133 / 177 | - | |
| | `02a30da1` | 13,680 / 11,717 / 12,825 | 14.8 / 16.3 / 15.0 | **377** / - / **1,090** | 1.57 / 1.77 / 2.16 |

| Load | Build | Answered a second | Errors, % | Server cores | Driver cores |
|---|---|---|---|---|---|
| `world` | 0.3.0 | 199,836 / 199,984 / 189,127 | 0 / 0 / **3.9** | 2.54 / 2.83 / 3.50 | 1.46 / 1.60 / 2.18 |
| | `02a30da1` | 199,968 / 200,002 / 200,035 | 0 / 0 / 0 | 2.42 / 2.25 / 2.70 | 1.62 / 1.46 / 1.82 |
| `market` | 0.3.0 | 94,949 / 94,892 / 94,492 | 0 / 0 / 0 | 2.27 / 2.70 / 2.90 | 0.59 / 0.68 / 0.76 |
| | `02a30da1` | 95,008 / 95,002 / 95,000 | 0 / 0 / 0 | 1.37 / 1.49 / 1.77 | 0.58 / 0.67 / 0.75 |
| `town` | 0.3.0 | 79,986 / 79,970 / 79,982 | 0 / 0 / 0 | 2.12 / 2.52 / 2.69 | 0.69 / 0.92 / 0.94 |
| | `02a30da1` | 80,019 / 79,990 / 80,009 | 0 / 0 / 0 | 1.83 / 1.98 / 1.85 | 0.78 / 0.84 / 0.78 |
| The city | 0.3.0 | 37,423 / 25,562 / 22,156 | **6.5** / **36.5** / **44.4** | 4.29 / 3.86 / 3.73 | 2.14 / 2.14 / 2.41 |
| | `02a30da1` | 40,107 / 40,202 / 40,006 | 0.0003 / **0.24** / 0.0998 | 2.93 / 3.43 / 3.12 | 1.76 / 2.04 / 1.79 |

| Errors | `overloaded` | `timeout` |
|---|---|---|
| `world`, 0.3.0 | 0 / 0 / 63,093 | 0 / 0 / 17 |
| The city, 0.3.0 | 24,731 / 145,542 / 177,602 | 1,344 / 309 / 102 |
| The city, `02a30da1` | 1 / 970 / 399 | 0 / 0 / 0 |

| The city's p99, ms | `read` | `two-calls` | `call-and-read` | `two-deep` | All requests | Streams of 20 past the limit |
|---|---|---|---|---|---|---|
| 0.3.0 | - | - | - | - | - | 20 / 20 / 20 |
| `02a30da1` | 26 / **135** / **111** | **156** / **659** / **446** | **115** / **528** / **381** | **377** / - / **1,090** | **101** / **317** / **216** | 7 / 20 / 20 |

- By the medians, `world` gains 17%, `market` 81%, `town` 36% and the city 94% for each core. Outside the city, the newer build kept the limits in all nine runs, and 0.3.0 in four.
- **The ranges of `world` overlap:** the newer build's worst run is 6% below 0.3.0's best. The ranges of the other loads do not.
- **The city now has nearly all its requests answered, but no run of it kept the limits.** In the second run, over 1% of `two-deep` failed. In the second and third, even plain reads were late, and the first error was "the shard is too busy". The first run's one error was a full queue at a guild. No profile was taken.
- **0.3.0 grew slower with each round, in every load, which flatters the later ratios.** The cores waited for the host's for 1.5 s in its third round, and for under 0.2 s in every other round. The first pair, where 0.3.0 was at its best, has the lowest ratios of `world`, `town` and the city. The newer build's third round was its worst in `market` and `world`, with a costlier driver.

The city at other rates, its full shape, HTTP and C# were not run again.

## At the peak, at `6167ce6f`

`scripts/measure --search` ran for each build in turn, three times, with steps of 5 s and the same kind of build as above. The newer driver drove both, and 0.3.0 went first in each pair.
The three searches on four nodes ran at once, on 10 or 12 cores each, and then the two on eight nodes, on 16 each. All shared one disk. **No run had a wrong answer or lost an item.**

| Load and nodes | Build | Highest rate within the limits, in thousands | Answers for each core there | Each pair's ratio | Goal |
|---|---|---|---|---|---|
| `market`, 4 | 0.3.0 | 28 / 70 / 73 | 16,975 / 28,936 / 30,732 | | |
| | `6167ce6f` | 191 / 208 / 227 | 67,865 / 74,013 / 83,747 | 4.00 / 2.56 / 2.73 | 2 |
| `world`, 4 | 0.3.0 | 85 / 220 / 220 | 45,361 / 75,205 / 79,307 | | |
| | `6167ce6f` | 251 / 273 / 285 | 91,306 / 93,713 / 92,348 | 2.01 / **1.25** / **1.16** | 1.5 |
| `town`, 4 | 0.3.0 | 36 / 47 / 47 | 20,445 / 28,149 / 28,889 | | |
| | `6167ce6f` | 61 / 47 / 94 | 38,293 / 40,615 / 46,155 | 1.87 / **1.44** / 1.60 | 1.6 |
| `market`, 8 | 0.3.0 | 56 / 64 / 56 | 17,407 / 20,608 / 18,457 | | |
| | `6167ce6f` | 161 / 237 / 237 | 53,061 / 57,074 / 57,068 | 3.05 / 2.77 / 3.09 | 1.7 |
| `world`, 8 | 0.3.0 | 297 / 369 / 354 | 57,671 / 62,296 / 67,474 | | |
| | `6167ce6f` | 403 / 403 / 403 | 84,866 / 85,186 / 82,459 | 1.47 / **1.37** / **1.22** | 1.4 |

- **The first pair flatters the newer build.** During 0.3.0's first run the cores waited 205 s in all for the host's, and under 5 s in every other run.
- **`world` misses its goal.** The earlier 1.41 came from one search, in which 0.3.0 stopped at 170,000.
- A part of `market`'s gain is that it keeps the limits at three times the rate, where a beat's fixed cost is spread wider. At 100,000 a second for both, the ratios were 2.15, 1.89 and 1.74.
- **`town`'s peak is mostly chance.** Its slowest stream, `drill`, has a median of 30 ms and a p99 of 37 to 48 at any rate that holds, so one stall breaks a step. At 140,000 it had no error, a p99 of 65 ms, and 47,867 for each core.
- At 100,000 purchases a second, four nodes answered 59,158 / 61,569 / 60,101 for each core, and eight answered 36,929 / 37,410 / 38,208.

| Waits of the slowest stream on four nodes, in ms | Goal | Median | p99 |
|---|---|---|---|
| `world` at its peak, with nodes 69 / 73 / 77% busy | 25 and 40 | 25 / 25 / **26** | 36 / **45** / **44** |
| `world` at 200,000, with 92,331 / 94,338 / 94,520 for each core | | 22 / 23 / 23 | 35 / 32 / 32 |
| The same with `--prefer waits`, with 45,716 / 45,894 / 45,998 | 8 and 20 | 7 / 7 / 6 | 17 / 14 / 16 |
| `plain-loop` at 300 a second, 40 ms apart, with `--clocks-count-pauses` | 48 | 41 / 41 / 41 | 42 / 42 / 42 |

**The guided build was not measured.** `scripts/build` was tried twice on such machines, and was stopped each time after 23 minutes, in its last build.

## At the peak, at `bd867d9c`

The method is that of the last section, on another such machine, with four nodes. `arena` was searched beside the city, after the three other searches. It ran only in this comparison. **No run had a wrong answer or lost an item.**
The cores waited 582 s for the host's in 0.3.0's third run, 37 s in the newer build's second, and under 2 s in the others. Figures in brackets are of 0.3.0's starved searches, and give no ratio.

| Load | Build | Highest rate within the limits, in thousands | Answers for each core there | Each pair's ratio | Goal |
|---|---|---|---|---|---|
| `market` | 0.3.0 | 67 / 70 / (5) | 29,721 / 28,175 / (7,644) | | |
| | `bd867d9c` | 208 / 208 / 208 | 70,597 / 67,095 / 71,188 | 2.38 / 2.38 | 2 |
| `world` | 0.3.0 | 220 / 193 / (71) | 75,837 / 75,718 / (51,318) | | |
| | `bd867d9c` | 273 / 273 / 273 | 99,154 / 93,776 / 92,567 | **1.31** / **1.24** | 1.5 |
| `town` | 0.3.0 | 61 / 47 / (29) | 27,798 / 27,428 / (23,190) | | |
| | `bd867d9c` | 47 / 23 / 86 | 30,550 / 28,451 / 40,210 | **1.10** / **1.04** | 1.6 |
| `arena` | 0.3.0 | 64 / 64 / 64 | 27,651 / 25,987 / 31,765 | | |
| | `bd867d9c` | 94 / 94 / 86 | 34,748 / 34,499 / 34,658 | **1.26** / **1.33** / **1.09** | 1.4 |

- **Only `market` meets its goal.** `town` had 1.44 and 1.60 in the last section, so its search says more about stalls than about cost. At 70,000 a second for both builds, its ratios were 1.13 and 1.09 here, and 1.26 and 1.18 in the last section's two calm pairs.
- The two newer builds did not take turns, so it is not known whether `town` lost anything between them.

| The city, `frozen`, at 40,000 for 10 s | 0.3.0 | `bd867d9c` |
|---|---|---|
| Errors, % | 19 / 15 / 30 | None |
| Answers for each core | 7,631 / 8,277 / 7,745 | 13,385 / 13,190 / 11,948 |
| Median, ms | 121 / 73 / 89 | 14.7 / 14.6 / 15.5 |
| p99 of all requests; of the worst stream, ms | - | 102 / 95 / 116; 313 / 268 / 479 |
| Streams of 20 past the limit | 20 / 20 / 20 | 6 / 4 / 6 |

| Waits of the slowest stream, in ms | Goal | Median | p99 |
|---|---|---|---|
| `world` at its peak, with nodes 69 / 73 / 74% busy | 25 and 40 | 25 / 25 / 25 | **41** / **41** / **42** |
| `world` at 200,000 with `--prefer waits`, with 46,078 / 46,400 / 45,893 for each core | 8 and 20 | 7 / **9** / **9** | 16 / 19 / **22** |
| `plain-loop`, as above | 48 | 41 / 41 / 41 | 42 / 42 / 42 |

The runs over HTTP and `harness outage --nodes 4 --objects 1000000 --peak 230000 --rounds 1` ended each of the newer build's rounds, side by side on 16 cores each. [The manual](../docs/performance.md#when-a-node-fails) has their figures.
In the second round, the harness stopped because it found no owner for one of its objects, and `wrk`'s run gave no result. That is the round that waited for the host, but the cause was not traced.

## Beside other systems

A `quick` build of `685fb724` took turns with TigerBeetle 0.17.9, built from its sources, on eight cores of a Xeon whose other cores were overloaded. Each ran for 8 s.

| Purchases | A second | For each core | p99, ms |
|---|---|---|---|
| `market` on four nodes | 130,000 in each | 54,266 / 53,248 / 60,643 | 40 / **50.2** / **283** |
| TigerBeetle, in batches of 4,000 | 85,000 / 68,500 / 69,500 | 40,915 / 33,212 / 36,057 | 66 / 69 / 86 |

SpacetimeDB 2.10.1 was not measured. Its JavaScript engine could not be had, and our build without that engine did not start. So the guided package has still not met either system on a quiet host.
