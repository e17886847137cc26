# What the fixes since 62b93f0 cost

Each bug's page has its own cost. This page has their sum. 62b93f0 and the code of "Have the console know a cut-off node that refuses its token" took turns
on one idle 32-core AMD EPYC machine, three runs each. Both were built with thin link-time optimisation. No run had an error or a wrong answer.

```sh
scripts/measure world --rate 200000 --seconds 6 --nodes 8 --machines 4
```

| Load | Version | Answers/s for each server core | Median, ms | Worst p99, ms |
|---|---|---|---|---|
| `world --rate 200000 --seconds 6` | Now | 53,898 / 47,828 / 50,745 | 13.0 / 13.9 / 13.3 | 36 / 38 / 40 |
| | 62b93f0 | 66,001 / 49,681 / 51,309 | 9.2 / 10.5 / 10.2 | 29 / 35 / 33 |
| `market --rate 80000 --seconds 5` | Now | 21,677 / 19,819 / 19,426 | 26.1 / 26.9 / 27.7 | **52 / 50.2 / 55** |
| | 62b93f0 | 24,409 / 20,784 / 21,109 | 21.9 / 23.8 / 23.3 | 39 / 47 / 45 |
| `world --rtt-ms 40 --rate 50000 --seconds 5` | Now | 24,347 / 22,843 / 20,422 | 91 / 91 / 92 | 192 / 192 / 193 |
| | 62b93f0 | 28,751 / 24,543 / 22,562 | 49 / 49 / 50 | 166 / 167 / 168 |

- By the medians a core serves 0.99, 0.94 and 0.93 times as much. Pair by pair it is 0.82 to 0.99, and lower in all nine. The host changed speed after the first pair.
- Purchases at 80,000 a second now miss the limit of 50 ms. They take one more leg ([bug 91](bug-91-offer-holds-coins-for-failed-stall.md)).
- At 40 ms the mix's median is one round trip longer, which fits [bug 34](bug-34-hidden-pause.md): an answer that changes nothing waits for two followers. Neither cause was confirmed by a revert.
- The three commands together took 69 s, and 59 s on 62b93f0. That lies outside the measured seconds, and was not traced.

| Concurrency and availability that were lost | Bug |
|---|---|
| Handlers that wait with work left run one at a time, unless their code is plain. Twenty rivals of "price, call, count" under `pcall` take 820 ms at 40 ms, and took 82 | [19](bug-19-call-back-oversells.md) |
| Entries after a read of a replica wait one round trip, unless a client's clock vouches for the node's | [34](bug-34-hidden-pause.md) |
| After a power cut, a shard waits 30 s for its fourth member | [11](bug-11-two-old-disks.md) |
| A new world needs all its founders | [3](bug-03-shard-founded-again.md) |
| A node that hears no other machine for a second refuses every token | [40](bug-40-revoked-token-at-new-node.md) |
| A shard may hold a thirtieth of its node's memory | [52](bug-52-memory-outside-quotas.md) |
| Plain writes wait during a backup's freeze | [110](bug-110-backup-crosses-order.md) |
