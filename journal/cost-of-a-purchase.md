# What a purchase costs its owners

At b9587499 a purchase took 74,200 instructions on all nodes together, 57,500 of them outside the engine. The profile was flat, apart from one thing: waiting.
A purchase built a handler, a draft, a lane, an alarm, a live trade and a party, and took them all down one round trip later.

| Part of a purchase | Instructions, roughly |
|---|---|
| The live trade and its waiting handler | 10,700 |
| Five records | 9,300 |
| The log's work for each entry | 9,000 |
| The buyer's prepare and commit | 8,200 |
| Decoding and admission | 5,000 |
| Encoding and decoding of messages | 4,800 |
| The rest | 10,500 |

## The design: a purchase waits as a request

A plain purchase now waits as one row, a *sale*: the request, the reserved side, and where its `Prepare` went. When the vote comes, the request runs like any other,
and its trade takes the vote and commits in that turn.

A sale knows only that case. A refusal, 200 ms without a vote, changed terms, a later call such as `emit`, or a request that must follow it *widens* the sale into an ordinary live trade.
So there is no second protocol to prove, and the buyer's shard sees no difference. No message or record has changed.

Sales first covered one stack for one stack, and all of `town`'s were widened. [They now serve every usual purchase.](wider-sales.md) A delivery takes nothing, so it is never a sale.

The first version did not charge for sales, and only made none near a limit. Handlers that came later could then take the same room again, and `status` did not show the sales.
Now a sale takes the place and the memory of a waiting handler. A trace showed the wait for the vote as time in a queue, and now shows it as a wait for the trade.

## Each change's own gain

These are instructions for a request, by `scripts/count`, without link-time optimisation. The changes were counted on b9587499, each on top of those above it.

| Change | Lines | `market` | `world` | Kept |
|---|---|---|---|---|
| Before | | 74,179 | 27,460 | |
| Write messages straight into their frames (`wire/pen.rs`) | +316 −27 | −1,999 | −426 | Yes |
| Read one stack without the general reader (`items/plain.rs`) | +210 −19 | −4,386 | −40 | Yes |
| Keep a hold and its ballot in one row, and flag it in its object's | +167 −100 | −191 | −78 | Yes |
| Record an effect without moving it, and only list committed holds | +135 −48 | −1,209 | −256 | Yes |
| Find a request's or a message's rows once | +320 −110 | −2,076 | −192 | Yes |
| Keep what waits in arrays by number (`numbered.rs`) | +406 −65 | −1,996 | −48 | Yes |
| Four small changes, which are listed below | +215 −54 | −353 | −133 | No |
| Sales | +880 −47 | −6,746 | +76 | Yes |
| Count usual reservations, and do not weigh small inventories | +99 −33 | −1,088 | −14 | Yes |

The arrays by number at first kept their size after a crowd, so each later walk would have passed all their places. They now shrink.

The flag for holds gains little by itself. It stays because it deleted a map, and because the next change finds an object and its holds with one search only through it.

`wire/pen.rs` uses `unsafe`. It stays because it has the largest gain for `world`, and all its bounds are in 130 lines. A property test compares its bytes with postcard's, for each of serde's shapes
and every amount of spare room, and passes under valgrind's memcheck. Its gain was not counted by itself with link-time optimisation.

What was kept, with the charges for sales, gave these counts in the `quick` build. The older build is 478e32f0, and the newer one also has nine unrelated commits.

| Workload | Before | After | Change |
|---|---|---|---|
| `market` | 71,869 | 52,501 | −26.9% |
| `world` | 27,917 | 26,930 | −3.5% |
| `town` | 43,228 | 41,947 | −3.0% |
| `city` | 216,695 | 211,152 | −2.6% |

A purchase now makes 7.0 allocations, where it made 14.5.

On real nodes, the whole series with the four small changes was timed against b9587499, with fat link-time optimisation, a million objects and four nodes. Side by side, two clusters share the same six cores and their noise.

| Workload and rate | Run | µs of CPU before | After | Ratio |
|---|---|---|---|---|
| `market`, 45,000 | Side by side | 39.5, 41.0 | 32.1, 33.3 | 0.81 |
| `market`, 95,000 | In turn | 28.4, 26.1 | 21.1, 20.6 | 0.76 |
| `world`, 90,000 | Side by side | 19.0, 18.1 | 18.7, 17.8 | 0.98 |
| `world`, 200,000 | In turn | 11.8, 11.9 | 11.1, 10.7 | 0.92 |
| `town`, 30,000 | Side by side | 48.2, 47.5 | 49.0, 47.3 | 1.01 |
| `town`, 80,000 | In turn | 24.3, 22.0 | 22.2, 21.2 | 0.94 |

So purchases gain a fifth, and the mixes gain 0 to 8%. In `world` no function of the owner's takes more than 500 instructions by itself.

## What failed

Four changes were built and dropped. Together they saved 0.6% of a purchase. Commit 9b24820b has them, moved onto the code that was kept, where they were not run again.

| Change | Why it went |
|---|---|
| Look for lost messages only among older trades | It adds a second rule for when a trade is overdue, and sales leave few live trades to skip. |
| Hold votes and verdicts in half the room | It gave two messages a second form, and every other message an allocation. |
| Check a new snapshot without building its objects | It repeated the snapshot's types by hand, so it no longer ran the code that reads one. That check guards what may become the only copy. The count leaves snapshots out, and no gain was measured. |
| Use the log's frame buffers again | No gain was measured. |

| Idea that was not built | Why |
|---|---|
| More tuning of holds, items and lookups | All changes before sales saved 12% of a purchase's CPU, but its misses of the cache fell by only 9%. |
| Short, numbered votes and verdicts | An estimated 900 instructions, for a new format |
| No earlier copies of rows | An estimated 700 instructions |
| A reader of our own for messages | Link-time optimisation already removes what it would. |
| Rarer snapshots | None at all saves 5% of `market`, and replay already takes most of a takeover. |
| The client asks the buyer's shard first | It would break the promise that a failed server delays only those who need it, as bug 91 did. |

## Testing

A seed of the simulator makes only about three sales, and 60 seeds caught one of three planted bugs. So the story `sale_storms` makes about 200 for each seed, through losses, pauses, failovers and splits.
It caught all three within two seeds.

Seeds' digests changed when committed holds became a list. The likely cause is that a snapshot now has those rows in the order of their commits, and no longer in a hash map's. That was read from the code, and not tested.
