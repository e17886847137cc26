# What the fixes since 62b93f0 cost

Each bug's page has its own cost. This page has their sum. 62b93f0 and bab7c241 took turns
on one idle 32-core AMD EPYC machine, three runs each. Both were built with thin link-time optimisation. No run had an error or a wrong answer.

```sh
scripts/measure world --rate 200000 --seconds 6 --nodes 8 --machines 4
```

| Load | Version | Answers/s for each server core | Median, ms | Worst p99, ms |
|---|---|---|---|---|
| `world --rate 200000 --seconds 6` | Now | 47,723 / 40,412 / 50,431 | 13.8 / 14.9 / 13.3 | 38 / 43 / 37 |
| | 62b93f0 | 52,598 / 61,048 / 55,598 | 10.2 / 9.5 / 10.0 | 32 / 30 / 31 |
| `market --rate 80000 --seconds 5` | Now | 22,821 / 17,783 / 20,181 | 25.3 / 29.6 / 26.8 | 44 / **57** / **50.4** |
| | 62b93f0 | 20,736 / 21,512 / 21,196 | 23.2 / 22.9 / 23.4 | 45 / 41 / 44 |
| `world --rtt-ms 40 --rate 50000 --seconds 5` | Now | 22,457 / 21,734 / 21,607 | 91 / 91 / 91 | 192 / 192 / 192 |
| | 62b93f0 | 26,875 / 25,333 / 24,496 | 49 / 49 / 49 | 166 / 166 / 167 |

- By the medians a core serves 0.86, 0.95 and 0.86 times as much. Pair by pair it is 0.66 to 1.10.
- A set of runs on 5595b83c, a few commits earlier, is left out, since the host withheld 52 to 288 core-seconds from four of its six runs. In the worst of them, 29% of the mix's requests failed, and 6% on 62b93f0. No answer was wrong.
- Purchases at 80,000 a second missed the limit of 50 ms in two runs of three. They take one more leg ([bug 91](../bugs/91-offer-holds-coins-for-failed-stall.md)).
- At 40 ms the mix's median is one round trip longer, which fits [bug 34](../bugs/34-hidden-pause.md): an answer that changes nothing waits for two followers. Neither cause was confirmed by a revert.
- The three commands together took 85 s, and 59 s on 62b93f0. That lies outside the measured seconds. About half of the rise came with [bug 524's](../bugs/524-new-object-is-upgraded.md) fix and fits its lookups while a world is loaded. It was not traced.

| Concurrency and availability that were lost | Bug |
|---|---|
| Handlers that wait with work left run one at a time, unless their code is plain. Twenty rivals of "price, call, count" under `pcall` take 820 ms at 40 ms, and took 82 | [19](../bugs/19-call-back-oversells.md) |
| Entries after a read of a replica wait one round trip, unless a client's clock vouches for the node's | [34](../bugs/34-hidden-pause.md) |
| After a power cut, a shard waits 30 s for its fourth member | [11](../bugs/11-two-old-disks.md) |
| A new world needs all its founders | [3](../bugs/03-shard-founded-again.md) |
| A node that hears no other machine for a second refuses every token | [40](../bugs/40-revoked-token-at-new-node.md) |
| A shard may hold a thirtieth of its node's memory | [52](../bugs/52-memory-outside-quotas.md) |
| Plain writes wait during a backup's freeze | [110](../bugs/110-backup-crosses-order.md) |
| After such a power cut, no token is taken for those 30 s if the directory has lost a member | [362](../bugs/362-blackout-waits-for-the-directory.md) |
| "Count, call, return" goes one at a time if its callee has a trade in its code | [140](../bugs/140-callees-gift-escapes-its-caller.md) |
| A deploy takes one more round trip | [92](../bugs/92-first-use-waits-for-script-home.md) |
| A node that is full takes over a shard late | [150](../bugs/150-data-in-transit-has-no-budget.md) |
| A client's requests to an object wait for the failover of its earlier event's callee | [301](../bugs/301-wrong-guess-refuses-a-call-back.md), [380](../bugs/380-question-delays-its-client.md) |
| Peers that all call each other take turns | [140](../bugs/140-callees-gift-escapes-its-caller.md) |
| Handlers that read a busy object, wait, and then set a field go one at a time | [525](../bugs/525-a-busy-view-starves-a-stall.md), [536](../bugs/536-a-door-serves-one-at-a-time.md) |
| While one follower is down, a quick restart of a second ends the owner's reign | [34](../bugs/34-hidden-pause.md) |
| A client's creation of an object with a script takes a round trip or two to the script's home | [524](../bugs/524-new-object-is-upgraded.md) |
| A write with `if_version` and a list of transfers wait for their object's undecided trades | [506](../bugs/506-if-version-passes-a-purchase.md) |
| A delete waits up to a second for its object's handlers, and can get `conflict` for a minute | [523](../bugs/523-removal-cuts-a-handler-in-half.md) |
| A fresh read waits until its handler's earlier changes are saved | [551](../bugs/551-two-fresh-reads-miss-each-other.md), [572](../bugs/572-fresh-reads-take-a-commit-each.md) |
| Some turns that read the clock and then pause run twice | [552](../bugs/552-a-late-bid-passes-the-close.md) |
| A follower takes a round trip for each 16 MiB of first views | [562](../bugs/562-large-follow-never-catches-up.md) |
