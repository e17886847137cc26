# Trades of several legs, and standing offers

## The problem

A study tried 23 of a studio's jobs on 7cc21189. A sale with a commission took two trades, so it could pay one party and strand the other, and the second trade made buyers go one at a time.
A trade window had to be an escrow, which its creator could empty.

## Legs

Each leg is the `Prepare`, hold and `Commit` of [the trade that existed](trade-protocol.md), and one effect logs the verdict for all. A hold is known by its slot and number, so settlements, splits and backups needed no change.
A trade of one leg runs the same code. A handler's saved wait for one leg has the bytes that releases wrote.

The coordinator reserves only what it gives beyond what it takes. That now holds for one leg too. A client's transfer is not netted, since either side may be named first.

### Waiting with holds in hand

Until now a trade with a hold waited for no one, so holds could form no circle.

| Option | Verdict |
|---|---|
| Ask the parties in order of id | Not built. It has no circle, but costs a round trip and a commit for each leg. |
| Release every hold whenever a leg must wait, as the study proposed | Not built. Nothing would favour the oldest, so a trade over two busy parties could starve. |
| Release holds after 250 ms, and double that patience each time | Kept. It bounds how long a silent party keeps the others' items. Alone, it parts a circle only after those 250 ms. |
| Wait-die, by the priority that trades had | Kept. Three trades that each need the same three purses finish within 250 ms, and do not without it. |

A released party is asked again only once all others have said yes, so a trade that waits for a dead server holds the buyer's coins once.

### Cost

Eight nodes ran on four switches and eight cores of a busy host, for 5 s each, with no link-time optimisation. No run had a wrong answer. `smith` is `hot-stall` with a second leg, to one affiliate on another node.

| Offered each second | Round trip | `smith`: cores, p99, errors | `hot-stall` |
|---|---|---|---|
| 20,000 | 40 ms | 2.10, 153 ms, none | 1.82, 150 ms, none |
| 20,000, with the larger room below | 40 ms | 1.74, 163 ms, none | 1.68, 151 ms, none |
| The same again | 40 ms | 1.78, 159 ms, none | 1.39, 146 ms, none |
| 40,000 | 40 ms | 2.37, **48%** errors; with the larger room 2.44, **22%** | 2.03, **381 ms**, none |
| 50,000 | 40 ms | 2.33, **58%** errors | 2.30, 170 ms, none |
| 60,000, with the larger room | None | 2.77, **17%** errors | 1.82, 34 ms, none |

At 20,000 most of the cost is the nodes' turns, which both pay alike. For each answer, the overloaded smith in the last row cost 1.8 times the stall.

- One smith has two limits. With no delay it served 50,000 sales a second, probably for want of a faster core. And at 40 ms a hold lasts about 140 ms, so the 4,096 holds that one shard's gifts could have carried under 30,000 a second.
  Gifts now get three quarters of the room, 6,144. That should carry about 43,000, but the one run at 40,000 did not hold.
- Past that limit the rate falls below it. The guess was that a sale which waits for room releases its buyer, and then holds the affiliate for twice as long. Keeping the buyer gained next to nothing in the simulator:
  517, 1,472 and 5,376 refusals at three rates, against 570, 1,448 and 5,328. It was dropped, and the cause is not known.
- With the affiliate's node or the smith's killed at 3,000 sales a second, no sale failed, and the longest took 406 and 354 ms.

`market` at 80,000 a second took 3.60, 3.20 and 2.79 cores before legs, and 3.44, 3.29 and 3.17 after, in turns. That is too noisy to judge, so callgrind counted 5,000 purchases in `lanternfall test`, with the simulator and the test itself.

| Build | Instructions for each |
|---|---|
| Before | 144,700 |
| With legs | 146,900 |
| The same, for a sale of two legs | 201,600 |
| With standing offers, and also unique items, stays and messages | 151,900 |

About 4,000 of the sale's instructions added up its legs to check the limits. That is now skipped for small trades, and was not counted again.
A purchase costs a little more than before, in no one place. Trading, its rows and its foresight are 6.5% of a node's time in `market`. The largest entry there is `memmove`, with 13%.

## Standing offers

| Question | Choice | Why not otherwise |
|---|---|---|
| Where do they live? | In a store that no script can name | A table of their own needs effects, splitting, deletion, accounting and a part in the gate. A store has all five. |
| When does one begin to stand? | As an action of its event's first turn | Logged when the event starts, a resend after a failover would place it again after its use. Left to the handler's end, a sleeping handler could keep it from a withdrawal. |
| Does a withdrawal wait for a holder? | No. It keeps only its own client's order. | The window's creator decides how long a handler holds. |
| Does it wait for an `_upgrade`? | Only behind its own avatar's offer | At first it stayed behind any player's event from the same game server, so a slow `_upgrade` could stop withdrawals and then use the offers. |
| When is an offer checked? | At the call, with the last vote, and at the end of a preempted turn | A draft runs again after a withdrawal, but a holder does not. |
| Which clock ends it? | The shard's or the wall's, whichever is first | The shard's clock does not count a stop, and a wall clock can be set back. |
| Is it in backups? | No | A restore would bring back one that was withdrawn. |

An offer with `want` covers no trade after a draw, standing or not. Otherwise players could have got free rolls from scripts that were written before offers stood.

A window's creator can still delay a withdrawal, or have it refused, by overloading its own queue. The player sees that error, and the worst that follows is the trade that was offered.

Over HTTP, one at a time, the medians were 1.9 ms to place an offer and 2.0 to withdraw it, beside 1.8 for a plain event. Placing took 1.3 ms among 1,000 offers, and 2.2 with 512 kinds.
A trade on one, two and eight offers took 3.2, 3.8 and 4.4 ms.

### An offer and the next avatar of its name

An offer that named no stay outlived its avatar: `cy` offered 10 coins, was deleted and made again, and the new `cy` paid.

| Option | Verdict |
|---|---|
| Ask the avatar's shard for its life when the offer is placed | Not built. Each offer would cost a round trip, and wait for that shard's failover. |
| Compare the times of the offer and of the avatar's making | Not built. A wrong wall clock would move items. |
| Refuse for ten minutes after a deletion | Safe, but longer than short offers need. |
| Refuse for the offer's own `lasts_ms` after a deletion, and a second more | Chosen (`ledger/departed.rs`). |

The price is that the new avatar's own offers are denied for as long, unless they name a stay. The error says so. An offer that is placed after the deletion counts as made for whoever has the name next.
A shard keeps each deleted name for 10 to 20 minutes, outside its account of memory. Only the operator can delete avatars.

## Checks

The simulator's *fair* has two windows and four traders with scarce goods, in a third of the stormy seeds. `deals` derives every inventory from the windows' books, and looks for a linearization of each trader's offer.
A sweep of 500 seeds from that third passed. Generated shops also sell in two legs, and `crates/rule` has an offer, its use and its withdrawal, with two mistakes that it finds. `serial` [got them later](judging-the-gate.md#goods-replies-and-standing-offers).

| Planted mistake | Seeds that failed, of 40 | Stories that failed |
|---|---|---|
| The verdict does not check the offers | 4 | 2 |
| Only the first leg's verdict is kept | 2 | 2 |
| A turn does not see that it has used an offer up | 7 | 2 |
| Offers never end | 4 | 2 |
| A preempted turn does not check again | Not run | 1 |
| No trade dies | Not run | 1 |
