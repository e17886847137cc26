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
