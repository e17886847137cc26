# What the fixes since 62b93f0 cost

Each bug's page has its own cost. This page has their sum. 62b93f0 and the code of "Record a rebuild over a slow line under load" took turns
on one idle 32-core AMD EPYC machine, three runs each. Both were built with thin link-time optimisation. No run had an error or a wrong answer.

```sh
scripts/measure world --rate 200000 --seconds 6 --nodes 8 --machines 4
```

| Load | Version | Answers/s for each server core | Median, ms | Worst p99, ms |
|---|---|---|---|---|
| `world --rate 200000 --seconds 6` | Now | 54,811 / 46,586 / 52,156 | 12.7 / 14.0 / 13.3 | 36 / 40 / 37 |
| | 62b93f0 | 63,990 / 58,848 / 56,506 | 9.4 / 9.7 / 9.9 | 29 / 30 / 31 |
| `market --rate 80000 --seconds 5` | Now | 21,438 / 19,361 / 20,432 | 26.0 / 27.5 / 27.1 | 49.9 / **55 / 52** |
| | 62b93f0 | 25,229 / 22,579 / 21,652 | 21.5 / 22.8 / 22.7 | 38 / 43 / 49 |
| `world --rtt-ms 40 --rate 50000 --seconds 5` | Now | 23,139 / 23,772 / 21,279 | 91 / 90 / 91 | 192 / 192 / 192 |
| | 62b93f0 | 27,289 / 25,602 / 28,965 | 49 / 49 / 49 | 166 / 166 / 166 |

- By the medians a core serves 0.89, 0.90 and 0.85 times as much. Pair by pair it is 0.73 to 0.94. The host kept the cores waiting for 2 and 7 s in all in the last two runs of today's code, and for under 0.2 s in the others.
- Purchases at 80,000 a second missed the limit of 50 ms in two runs of three. They take one more leg ([bug 91](bug-91-offer-holds-coins-for-failed-stall.md)).
- At 40 ms the mix's median is one round trip longer, which fits [bug 34](bug-34-hidden-pause.md): an answer that changes nothing waits for two followers. Neither cause was confirmed by a revert.
- The three commands together took 72 s, and 58 s on 62b93f0. That lies outside the measured seconds, and was not traced.

| Concurrency and availability that were lost | Bug |
|---|---|
| Handlers that wait with work left run one at a time, unless their code is plain. Twenty rivals of "price, call, count" under `pcall` take 820 ms at 40 ms, and took 82 | [19](bug-19-call-back-oversells.md) |
| Entries after a read of a replica wait one round trip, unless a client's clock vouches for the node's | [34](bug-34-hidden-pause.md) |
| After a power cut, a shard waits 30 s for its fourth member | [11](bug-11-two-old-disks.md) |
| A new world needs all its founders | [3](bug-03-shard-founded-again.md) |
| A node that hears no other machine for a second refuses every token | [40](bug-40-revoked-token-at-new-node.md) |
| A shard may hold a thirtieth of its node's memory | [52](bug-52-memory-outside-quotas.md) |
| Plain writes wait during a backup's freeze | [110](bug-110-backup-crosses-order.md) |
| After such a power cut, no token is taken for those 30 s if the directory has lost a member | [362](bug-362-blackout-waits-for-the-directory.md) |
| "Count, call, return" goes one at a time if its callee has a trade in its code | [140](bug-140-callees-gift-escapes-its-caller.md) |
| A deploy takes one more round trip | [92](bug-92-first-use-waits-for-script-home.md) |
| A node that is full takes over a shard late | [150](bug-150-data-in-transit-has-no-budget.md) |
