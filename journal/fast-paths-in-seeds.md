# How often seeds take the fast paths

## The problem

A fast path has its own code, so a seed that never takes it says nothing about it. Nothing counted that. A seed was thought to make about three plain purchases,
and all seeds had small states, a few scripts and an even load.

## Counting

Each path notes itself with the node's witness, which keeps nothing on a real node. The node's `Counters` were the other option, but they are part of its status, and count in production too.
`lanternfall sim` prints the sums. The test of seeds 1 to 200 requires 20 of each, so a change that closes a path to the seeds fails it.

The first count showed that a seed committed a sale as one row only once in three runs, and that one in twenty saw a sale lapse. The other workloads' purchases mostly do more after their trade, which widens the sale.

## The bazaar

One stormy seed in five now has a bazaar, with its own checker, `purchases`. Changing the shops was the other option, but their model would have had to follow hundreds of purchases, and their scripts are rarely plain.

| It draws | From |
|---|---|
| Stalls, each with a script of its own | 1 to 32 |
| A bound on a stall's state | 100 bytes to 48 KiB, in nested tables |
| Buyers | 2 to 24 |
| The skew of stalls, and that of buyers | From even, to half of the load on the first of 16 |
| Requests | Eight bursts of 8 to 48: purchases, changes of price, and handlers that pass, share, relay or hold |

| For each seed | Before, seeds 1 to 100 | After, seeds 1 to 200 |
|---|---|---|
| Sales | 2.2 | 9.7 |
| Sales committed as one row | 0.35 | 2.7 |
| Sales widened | 1.7 | 6.1 |
| Sales lapsed | 0.05 | 0.38 |
| Other foreseen trades | 11 | 18 |
| Turns that passed | 4.7 | 6.1 |
| Writes that passed | 7.0 | 7.9 |
| Declared letters | 6.6 | 21 |
| Sharers | 2.1 | 4.5 |
| Knocks | 38 | 38 |
| Early answers | 2.7 | 3.7 |
| Drafts run again | 100 | 111 |
| Rehearsals | 12 | 12 |
| Replica hits | 126 | 128 |
| Prefetches | 27 | 27 |

Seeds gained guilds between the two counts. Those account for most of the declared letters, of which there were 8 with bazaars alone.

Lapses stayed rare at first, at 0.12, since a sale must wait 400 ms for one. Now one request in six has a timeout of 2 to 200 ms, so that its caller may give up before the vote.

## Planted mistakes

| Mistake | Found by | Seed |
|---|---|---|
| No request waits behind its client's sales | `purchases`: one was overtaken | 3 |
| The sum of many holds keeps a released debit | [An invariant](invariants.md), at a bazaar's buyer | 3 |

## What is not counted

The engine's own fast paths, such as stubs and the nursery, have no witness. Nor do the trains of sends, the sums of holds and the usual reservations.
