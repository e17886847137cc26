# What a waiting handler keeps

## The problem

[The floor](cost-and-floor.md) put handlers that wait furthest from the hardware's limit: a fresh read cost 30 µs against 5, a write or call 58 against 10, and a purchase 47 against 9.
`owner/running` had 7,900 lines. A handler's deadlines were kept in step by hand, with a sweep beside them, and each reason to undo a turn had its own way to wait.
The aim was a small row for each wait, and 2,000 lines fewer. **Both were missed.**

## What was built

| Before | Now |
|---|---|
| An entry for each wait, two false tickets, and a sweep for callers that had given up | One alarm for each handler, worked out from its fields whenever it is put away |
| Three tables by object: its handlers, its drafts' rivals and its last letter | One *scene*. With none, a new turn hashes no lane |
| Eight ways to undo a turn, each of which returned whether the handler lived and what it had cost | One `undo`, given a reason |
| Three formulas for trying again | One `Backoff`, with three sets of numbers |
| A gate allocated for each declared letter, and found by a copy of its name | Idle gates are used again, and found by the object's life |
| Sharers' footprints in a tree of names | A queue of sharers under each part's hash |

## What it gained

Instructions for each event in the owners' `run_queue`, which includes Luau, the ledger and the other object's share of a write. Each is callgrind's count of 3,000 events under `lanternfall test`, in a release build without LTO.

| | Own state | A count | A fresh read | A purchase | A write | Write and count, 100 at once on one object |
|---|---|---|---|---|---|---|
| Before | 13,863 | 11,707 | 22,210 | 43,979 | 46,917 | |
| With the first five rows, which were measured only together | 13,582 | 11,341 | 20,912 | 42,643 | 43,478 | 107,616 |
| With the last | | | | | | 71,457 |

The last figure includes a rebuild of the request's path. The index's own part is the search for a clash, which fell from 28,404 to 3,322, and entering and leaving, which fell from 15,961 to 8,365.

Real clusters showed nothing beyond the noise of a busy host. These are answers a second for each core, on 8 nodes, in two alternating runs with the first five rows. Purchases were worse in both, for no cause that was found.

| | Fresh reads | Writes and calls | Purchases | The mix, one run |
|---|---|---|---|---|
| Before | 38,966 and 33,557 | 11,774 and 12,201 | 20,490 and 19,526 | 48,200 |
| After | 33,776 and 45,462 | 12,030 and 12,110 | 18,731 and 18,363 | 51,585 |

## Wrong guesses

- **That the handler's record was the cost.** In `perf`, this room's own functions take 5.0% of a write, 2.7% of a purchase, 3.3% of the mix and 2.3% of `town`, with the driver in the total. Their share of copying and allocation was not told apart.
  A handler that ends in one turn was already on the stack. So `Handler` was left at its size: a boxed half would cost each waiter an allocation, to save the others a few stores.
- **That merging would shorten the room.** Its lines are the rule's clauses, and each has a case in the model or a released behaviour behind it. It now has 8,250, of which 290 came from `lifecycle`.
- **That every pause must drop an earlier run's vote.** Each purchase outdates the next one's view of the same buyer, so that one read again, lost its vote and traded again. Only a count or a trade can wait for the vote's hold.
  With the vote kept through views, five such purchases at 40 ms went from 406 ms to 129. A steady 25 a second had been at the edge of what the lane served.

## Two starts that never ended

- A start took every `stale` for an outage, so it could not catch a bound that no round trip meets. A bound below the default now gives an error with a cause of its own, which `pcall` keeps.
- A write or call timed out, its refusal came late, and the next try made it again without showing that to the script. If the refusal is always late, that never ends, and a start's callee held its object for ten minutes.
  Only an outage is now kept from the script. Random scripts found it in one seed of 500.

## What stays slow

**"Check, write, record" has a p99 of 375 ms** at 5,000 a second and 40 ms, with a median of 187. With 200,000 visitors in place of 5,000, the two are 249 and 237. So the tail is made of visitors who come twice within one round trip.
The first event has only read, and starts again if a circle refuses its write. It therefore stays in its avatar's lane until the receipt, and the second waits.
To let that one go, the first must either give up starting again, and get `conflict` in a circle, or risk landing after its avatar's later event. Neither was built.

[Bug 380](bugs/380-question-delays-its-client.md) is the same choice between order and promptness, and stays open.

## A timeout that the checker could not explain

Seeds 200089, 200265 and 1299 of 55f7dd3a each had an event that stood in a busy line until its client's time was nearly up, took the gate, knocked, and was still running when the client gave up.
The checker counted its rivals' knocks as work, but not its own. It now counts the time from a request's last undoing to the letter that followed. The three pass, with the same digests.
