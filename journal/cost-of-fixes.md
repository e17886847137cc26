# What the fixes since 62b93f0 cost

Each bug's page has its own cost. This page has their sum. 62b93f0 and the code of "Give verdicts on three more changes to tests and checkers" took turns
on one idle 32-core AMD EPYC machine, three runs each. Both were built with thin link-time optimisation. No run had an error or a wrong answer.

```sh
scripts/measure world --rate 200000 --seconds 6 --nodes 8 --machines 4
```

| Load | Version | Answers/s for each server core | Median, ms | Worst p99, ms |
|---|---|---|---|---|
| `world --rate 200000 --seconds 6` | Now | 44,854 / 46,640 / 49,553 | 13.9 / 13.8 / 13.5 | 39 / 39 / 38 |
| | 62b93f0 | 55,263 / 51,792 / 59,002 | 10.0 / 10.2 / 9.7 | 31 / 32 / 30 |
| `market --rate 80000 --seconds 5` | Now | 19,577 / 18,526 / 20,890 | 26.4 / 28.4 / 26.6 | 48 / **59** / 47 |
| | 62b93f0 | 20,909 / 20,156 / 22,144 | 23.3 / 23.3 / 22.5 | 47 / 47 / 43 |
| `world --rtt-ms 40 --rate 50000 --seconds 5` | Now | 21,311 / 22,987 / 22,896 | 92 / 91 / 91 | 192 / 192 / 192 |
| | 62b93f0 | 24,092 / 23,693 / 26,303 | 49 / 49 / 49 | 167 / 167 / 166 |

- By the medians a core serves 0.84, 0.94 and 0.95 times as much. Pair by pair it is 0.81 to 0.97.
- Purchases at 80,000 a second missed the limit of 50 ms in one run of three. They take one more leg ([bug 91](bug-91-offer-holds-coins-for-failed-stall.md)).
- At 40 ms the mix's median is one round trip longer, which fits [bug 34](bug-34-hidden-pause.md): an answer that changes nothing waits for two followers. Neither cause was confirmed by a revert.
- The three commands together took 85 s, and 59 s on 62b93f0. That lies outside the measured seconds. It was 72 s before the latest fixes, which fits the lookups of [bug 524](bug-524-new-object-is-upgraded.md) while a world is loaded, and was not traced.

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
| A client's requests to an object wait for the failover of its earlier event's callee | [301](bug-301-wrong-guess-refuses-a-call-back.md), [380](bug-380-question-delays-its-client.md) |
| Peers that all call each other take turns | [140](bug-140-callees-gift-escapes-its-caller.md) |
| Handlers that read a busy object, wait, and then set a field go one at a time | [525](bug-525-a-busy-view-starves-a-stall.md), [536](bug-536-a-door-serves-one-at-a-time.md) |
| While one follower is down, a quick restart of a second ends the owner's reign | [34](bug-34-hidden-pause.md) |
| A client's creation of an object with a script takes a round trip or two to the script's home | [524](bug-524-new-object-is-upgraded.md) |
| A write with `if_version` and a list of transfers wait for their object's undecided trades | [506](bug-506-if-version-passes-a-purchase.md) |
| A delete waits up to a second for its object's handlers | [523](bug-523-removal-cuts-a-handler-in-half.md) |
