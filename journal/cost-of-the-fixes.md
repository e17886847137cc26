# What the fixes since 0.2.0 cost

5fe159e7 and bb4bce03 took turns, three times each, on an idle 32-core AMD EPYC virtual machine, with thin link-time optimisation. No run had an error or a wrong answer.
[Performance](../docs/performance.md#one-machine) has the first two commands, and the newer build's runs of them. The failover is `harness outage --peak 100000 --kinds kill`.

| | 5fe159e7 | bb4bce03 |
|---|---|---|
| The standard mix, answers a second for each core | 67,212 / 62,071 / 53,249 | 12% fewer by the medians, though within the older build's range |
| Its worst p99, ms | 29 / 31 / 36 | 3 ms more, by the medians |
| Purchases a second for each core | 26,725 / 23,979 / 22,292 | 4% fewer, and the ranges overlap |
| Their p99, ms | 44 / 45 / 46 | 1 ms more, by the medians |
| Until a killed node's shards serve, ms | 361 / 381 / 377 | 377 / 362 / 396 |

An earlier build, d8fb1436, was measured the same way on another host. It lost 8% of the mix and 6% of the purchases, and two of its runs missed the purchases' goal of 50 ms.
No fix was timed by itself. A few changes to the log's elections and to waits for room came after bb4bce03.
