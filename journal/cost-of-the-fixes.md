# What the fixes since 0.2.0 cost

5fe159e7 and d8fb1436 took turns, three times each, on an idle 32-core AMD EPYC virtual machine, with thin link-time optimisation. No run had an error or a wrong answer.
[Performance](../docs/performance.md#one-machine) has the first two commands, and the newer build's runs of them. The failover is `harness outage --peak 100000 --kinds kill`.

| | 5fe159e7 | d8fb1436 |
|---|---|---|
| The standard mix, answers a second for each core | 62,000 / 60,110 / 58,336 | 8% fewer, by the medians |
| Its worst p99, ms | 33 / 31 / 32 | The same, within 1 ms |
| Purchases a second for each core | 22,596 / 21,031 / 22,669 | 6% fewer, though the ranges overlap |
| Their p99, ms | 47 / 47 / 49 | 4 ms more. Two runs missed the goal of 50. |
| Until a killed node's shards serve, ms | 378 / 385 / 377 | 380 / 380 / 427 |

No fix was timed by itself. The last three changes to [lapses](lapses.md) came after d8fb1436.
