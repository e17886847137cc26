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

These are of `e5706467` alone, and [the manual](../docs/performance.md#over-http) has their commands and every run.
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
