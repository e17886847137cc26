# What the gate costs

Release 7cc21189 and 450f3645, which has the gate but not yet the check of sleeps, took turns on an idle 32-core AMD EPYC machine. Both were built with thin link-time optimisation and 16 code units.
No run had an error or a wrong answer. **Bold** marks a run over the limit of 50 ms.

```sh
scripts/measure world --rate 200000 --seconds 6 --nodes 8 --machines 4
scripts/measure market --rate 80000 --seconds 5 --nodes 8 --machines 4
```

| Load | Version | Answers/s for each server core | Worst p99, ms |
|---|---|---|---|
| The standard mix | 450f3645 | 50,854 / 44,691 / 49,322 | 36 / 39 / 37 |
| | 7cc21189 | 50,772 / 54,671 / 46,209 | 37 / 35 / 39 |
| Purchases | 450f3645 | 21,261 / 18,834 / 19,856 | **50.2 / 54 / 51** |
| | 7cc21189 | 21,540 / 22,814 / 18,995 | 49 / 46 / **52** |

By the medians a core serves 0.97 and 0.92 times as much. Both lie inside the release's own range, and the driver's CPU rose and fell with the nodes', so the host's drift is larger than any difference.

## With the check of sleeps, and on one hot object

5b2488e6 took turns with the release in the same way. The host withheld 63, 26 and 13 core-seconds from the first three runs, of which two were the release's. No answer was wrong.

| Load | Version | Answers/s for each server core | Worst p99, ms |
|---|---|---|---|
| The standard mix | 5b2488e6 | 32,723 / 47,204 / 39,484 | **88** / 39 / 43 |
| | 7cc21189 | 31,316 / 35,700 / 43,232 | **82** / 46 / 40 |
| Purchases | 5b2488e6 | 15,207 / 19,260 / 17,228 | **72 / 58 / 57** |
| | 7cc21189 | 13,590 / 14,116 / 17,446 | **121 / 86 / 58** |

Only the third round was quiet for both, and there the ratios are 0.91 and 0.99. So neither comparison shows a gain, and a loss of some percent is not ruled out.

```sh
scripts/measure hot-object --variant stall --rtt-ms 40 --rate 5000 --seconds 2 --warm-up 1 --nodes 8 --machines 4
```

| Variant | 5b2488e6's p99, ms | 7cc21189's |
|---|---|---|
| `stall` | 150 / 189 / 192 | 163 / 200 / 151 |
| `door` | 95 / 93 / 134 | 136 / 94 / 135 |
| `light` | 93 / 133 / 134 | 94 / 134 / 134 |
| `count_write` | 196 / 237 / 238 | 249 / 196 / 198 |
| `count_call` | 210 / 216 / 220 | **328 / 320 / 295** |
| `price_call_count` | **389 / 336 / 381** | **379 / 381 / 383** |
| `check_write_record` | **15% errors / 385 / 381** | 202 / 240 / 201 |

The limit is 250 ms here. Runs of one version differ by a round trip, probably by which machines the driver links to. All runs answered 5,000 a second with no error, but for the first of `check_write_record`,
which answered 4,611 on the disturbed host. That shape is worse than in the release. Its tickets are drawn at random, so few should clash, and the cause has not been traced.

## What the gate and goods set out to show

All on 1d9d630d, without link-time optimisation, on a host whose other cores were full. Each figure is of one run, unless it says otherwise. No answer was wrong.

| Aim | Result |
|---|---|
| Each shape answers 5,000 a second at 40 ms | Met, with no error. The p99s are below. |
| Circles give no `conflict` | Met. 600 objects at 100 a second and 40 ms had no error, calm or with a node killed. |
| The release's examples pass | Met: 29 of 29 tests |
| The inputs of earlier wrong answers pass | 21 of 29 do. Six are now refused at deploy for their sleeps. One expects a `conflict` where both calls are now served. In one a watch waits for its object's holder, as the rule says. |
| "Turns" has under 700 words | 683, without its example and the tables' rules. `wc` counts 768. |
| `world` and `script` lose 5,000 lines | **Missed.** Their sources had 45,414 at 7cc21189, 46,796 at 5b2488e6, and over 56,000 with the later capabilities. |
| One smith serves 20,000 sales a second at 40 ms, each for at most two purchases | Met in five runs of six. **The p99 was within 250 ms in four.** |

| `hot-object` on four nodes and three cores | `stall` | `door` | `light` | `count_write` | `count_call` | `price_call_count` | `check_write_record` |
|---|---|---|---|---|---|---|---|
| p99, ms | 156 | 137 | 94 | **258** | **688 / 257 / 287** | **424** | **348**, on eight nodes and cores |
| With 200,000 visitors in place of 5,000 | | | | | | 230 | **277** |
| 7cc21189 | | | | | **332 / 324** | **385** | **338** |

The first run of `count_call` had one second to warm up, and the others three. The last two shapes are slow for [a visitor who comes twice within a round trip](../waiting-handlers.md#what-stays-slow), and that was not mended.

| `forge` at 20,000 a second, on eight cores | p99, ms | Server cores |
|---|---|---|
| ffb4cc93, five nodes | 181 / 182 | 1.81 / 1.64 |
| ffb4cc93, eight nodes on four machines | **16% errors** / 177, under `perf` | 1.85 / 2.72 |
| 1d9d630d, the same | **274** | 2.26, or 1.4 times `hot-stall`'s 1.61 |

In the profiled run the smith's core was three quarters busy, so a host that slows by a quarter leaves it no room. That fits the bad runs, but they were not traced. The profile is flat: `memmove` has 8.5%, and no function of the project's has 3%.
