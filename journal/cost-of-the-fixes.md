# What the fixes since 0.2.0 cost

5fe159e7 and aa70cd7d took turns, three times each, on an idle 32-core AMD EPYC virtual machine, with thin link-time optimisation. No run had an error or a wrong answer.
[The page of older figures](runs/figures-to-02a30da1.md#one-machine) has the first two commands, and the newer build's runs of them. The failover is `harness outage --peak 100000 --kinds kill`.

| | 5fe159e7 | aa70cd7d |
|---|---|---|
| The standard mix, answers a second for each core | 58,334 / 58,288 / 55,168 | 9% fewer by the medians, and fewer in every run |
| Its worst p99, ms | 33 / 32 / 34 | 2 ms more, by the medians |
| Purchases a second for each core | 23,402 / 21,656 / 22,349 | 1% fewer, and the ranges overlap |
| Their p99, ms | 46 / 47 / 49 | 2 ms more, and one run missed the goal of 50 ms |
| Until a killed node's shards serve, ms | 393 / 378 / 382 | 434 / 392 / 386 |

Two earlier builds were measured the same way on other hosts. bb4bce03 lost 12% of the mix and 4% of the purchases. d8fb1436 lost 8% and 6%, and two of its runs missed the purchases' goal.
No fix was timed by itself.
