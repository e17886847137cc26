# What small pages cost

## The problem

The standard mix, `market`, `hot-stall` and `limited-stall` were to cost at most 3% more CPU than at `76422ca`. Under callgrind, purchases
and doors had taken only 1.5% and 2.7% more instructions. But real clusters that took turns cost 4 to 14% more,
and a profile showed no new hot function. Its top entries, in the allocator and in tables, are mostly cache misses.

An instruction count cannot see that nodes had [turned huge pages off](../load-is-not-failure.md) (`7483c18`).

## Four builds at once

One build's runs differ by up to a third, which hides a few percent. So four clusters ran at the same moment on one 32-core AMD EPYC virtual machine,
ten times: `76422ca` and `5343ce9`, each with huge pages and without. The old build lost them through an inherited `PR_SET_THP_DISABLE`, and the new
one got them back by passing `false` in `refuse_huge_pages`.

The arguments were those of the turns, but with the mix at 150,000 a second and `market` at 60,000. Each cell is the median and the range of the
ten changes in server CPU for each answer, in percent. No answer was wrong, and all items were conserved.

| Workload | New against old, as they are | Old without huge pages, against old | New against old, both with them | Both without them |
|---|---|---|---|---|
| `world` | **+3.4** (-0.6 to +7.6) | +2.7 (-5.5 to +6.9) | +0.5 (-5.4 to +7.4) | +0.8 (-6.9 to +12.0) |
| `market` | **+10.8** (+8.2 to +12.7) | +7.1 (+4.6 to +9.3) | +5.9 (+2.6 to +6.8) | +3.9 (+0.9 to +5.3) |
| `hot-stall` | **+7.7** (+4.2 to +13.4) | +5.2 (+1.7 to +6.8) | +2.8 (-1.0 to +6.6) | +2.4 (-0.2 to +6.6) |
| `limited-stall` | **+6.8** (+3.0 to +11.0) | +4.6 (+1.2 to +9.8) | +3.4 (-1.5 to +7.0) | +1.5 (-2.5 to +5.1) |

Small pages cost 3 to 7%, and the new code 1 to 6%. `market` would miss the goal even with huge pages.

Four clusters nearly filled the machine, and its host at times withheld several cores. So the mix had refusals, which make its row the least sure.
The new build refused some in all ten runs, 304,080 of 9 million. The old one did in three, 57,119. The old one without huge pages did in seven, and
the new one with them in six. Why the new build refuses more there was not traced. The other workloads had refusals in at most three runs of a build.

## Options

| Option | Verdict |
|---|---|
| **Keep small pages** | Chosen. Huge pages deposed 42 and 56 owners with no fault, which is worse than a few percent of CPU. |
| Go back to huge pages | Measured above, and rejected for that reason. |
| Merge settled memory into huge pages on another thread | Not built. It may stall the core as well, and [later runs](../loading-ahead.md#what-was-not-built) showed little to win. |
| Load `holds` into the cache ahead, as `objects` is | [Built later](../loading-ahead.md). `Ledger::holds_on` was about 2% of a purchase's profile in both builds, nearly all of it misses. |
