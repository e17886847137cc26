# Judging the gate

## The problem

[`serial`](serial-check.md) and the simulator's checkers of waits were written for claims. They excused what only claims needed, such as a `conflict` after a quarter of a timeout, and they judged no view, time, timer or send.
Worse, every generated handler sent its notes to a book. Sends clash under the gate, so none of them that acted could ever have passed or shared.

They were written again from the creators' rule, apart from the mechanism.

## Choices

| Question | Chosen | Over |
|---|---|---|
| Where do notes go? | For some handlers, under a key of their own, which clashes with nothing | `print`, which a crash loses and the fault harness cannot see. A counter, which makes all handlers clash |
| What gives the order? | The model counts sends, so the book's order is one more value that must fit | Windows into the book. They needed exceptions for calls back and circles, and allowed a rival's send between two of a holder's |
| How are views and times judged? | The model keeps the newest that the shop has seen or made, and none may be older | Comparing with true time, which the harness lacks |
| What may land late? | A `+=`, send or time after the one letter of a handler that has looked. All else that it used must be unchanged then | Splitting every such handler, which would pass a till that closes between a check and its count |
| What bounds the search? | A graph of what must come before what | Only dropping orders that have lost a needed value. One of 600 seeds, after a restore, then ran out of patience |

Handlers now also set and cancel timers, send, read the clock, note their views' versions and view their callers, and clients make plain writes. 19 tests pair a right history with a doctored twin.

For actors, `waits/obstacles.rs` lists the spans in which the rule lets a step wait. A delay that those do not cover fails the seed.

## What they found

| Finding | Seed then |
|---|---|
| A count of the shop's swords missed a callee's gift, whose verdict came after the receipt and after the holder had let go | 820 |
| Timers fired out of order: two of one turn, and one that was set again | 303, 1979 |
| A client's reads stood behind its own event at a held gate, for up to 17 s | 32, 102, 340 |
| A resent write looped in the line until the simulator had 88 GB | Four of 1,500 |
| A knock's answer went by a stale route after a split | 1173 |
| A handler that had let go ended with `not_found` when its shop was destroyed | 20594 |

## Planted mistakes

Each was planted in the real gate, and run on seeds 1 to 120, which pass without it. About half of those have shops.

| Mistake | Seeds that fail |
|---|---|
| Sends are no part | 9, by `serial` |
| No plain write passes a holder | 6, by `isolation` |
| Reads do not wait for declared letters | 3, by `readers` |
| Plain writes always pass; turns ignore sharers | 1 each, by `serial` |
| Passers may look; timers pass; timers are no part; a sharer keeps only what is ahead; a callee's view or a call back's uses join nothing; sends always count; no one passes; no one shares | None for that mistake |

`serial` saw the third in seed 124 as well. Seven of the others had a few hundred more seeds each, and none was caught. The right shapes must meet on one gauge or field within a round trip,
and only one market in three is drawn for overlap at all. So the default seeds are far too few to guard most clauses. The model's cases guard the rule, and the tests below guard the code.

### Against the tests

Next, 70 mistakes went into one build, at least one for each rule, with a switch for each. The quicker Luau tests in `crates/cli/tests/bugs` ran against each on seed 0, and then the slower ones and the stories that bear on it, until one failed.
They caught 49. Another 17 fail a test of `gate-clauses.test.luau`, which was written for them and is "new" below. Not every older test was run against those. 4 are not caught.

| Rule | Mistake | First test that failed |
|---|---|---|
| 1 | The line serves the newest first | `crowds-at-a-busy-board` |
| 1 | A holder runs under its call back (both guards removed; either alone suffices in the test) | **new** |
| 2 | One sleeping branch lets others in, though another holds | **new** |
| 2 | A holder forgets its earlier turns' footprint | `very-large-footprints` |
| 2 | A timer's run does not use its timer | **new** |
| 2 | Setting or cancelling a timer uses nothing | `timers-and-sends-of-holders` |
| 3 | A call back's uses join nothing | `very-large-footprints` |
| 3 | Nor does a callee's view of its caller | `gate` |
| 3 | Nor its plain write | **new** |
| 3 | Nor its gift | `circles-keep-rivals-out` |
| 3 | A call that has timed out still admits calls back | **new** |
| 4 | Plain writes pass all holders | `drafts-beside-plain-writes` |
| 4 | Plain writes pass all sharers | `sleeps-and-plain-writes` |
| 4 | A write is not tested again after a verdict | Story `removals` |
| 5 | Passers may look | `views-across-an-effect` |
| 5 | Timers and watches pass | **new**, for a timer |
| 5 | An avatar or sender passes its own holder | **new**, for an avatar |
| 5 | A holder that has looked but ended no turn is passed | **new** |
| 5 | No handler passes | `client-order` |
| 6 | Avatars have no lane | `client-order` |
| 6 | Timers have no lane | `timer-order` |
| 6 | Sends have no lane | `call-passes-send` |
| 6 | Timers' ties go by name | `timer-order` |
| 6 | A client's read passes its event that waits for a sharer | **new** |
| 7 | A draft takes the gate at its first pause | `call-passes-send` |
| 7 | A handler that starts again loses its place | **new** |
| 8 | Only a change of version outdates a draft | `clock-and-late-bids` |
| 8 | Each run draws new random numbers | Story `turns`, and **new** |
| 8 | Taking the gate outdates no draft | **Not caught** |
| 9 | A vote lasts 25 s | `counts-beside-trades` |
| 9 | A vote is reused for other amounts | **new** |
| 10 | A fresh answer is reused after other times or views | `drafts-and-old-answers` |
| 10 | Or after a change to what was read | `views-of-two-flags` |
| 10 | Or after a receipt | `drafts-and-old-answers` |
| 11 | A run with an effect reuses an old refusal | `drafts-and-old-answers` |
| 12 | Setbacks never earn the gate | `counts-beside-trades` |
| 13 | A fresh fetch does not wait for unsaved changes | `views-of-two-flags` |
| 14 | Setting or cancelling a timer keeps its draft | Story `timers`, and **new** |
| 14 | A watch's view is not taken anew | `views-of-paused-turns` |
| 15 | Reads ahead are not noted | `very-large-footprints` |
| 15 | Keys ahead are not noted | `views-across-an-effect` |
| 15 | A use beyond the proof is allowed | **Not caught** |
| 16 | A sharer keeps only what is ahead | `scripts-that-check-and-record`, and **new** |
| 16 | A handler shares after any effect | `client-order` |
| 16 | No one shares | `gate` |
| 17 | Sends, emits and spawns count after a look | **new**, for an emit |
| 18 | Turns ignore sharers | `watches-ended-by-a-holder` |
| 18 | Turns ignore the counts of a sharer that has looked | **new** |
| 18 | Sharers take their receipts in any order | **new** |
| 18 | A handler takes the gate beside sharers | **new** |
| 19 | Reads do not wait for declared letters | `gate` |
| 19 | Nor do trades | `gate` |
| 19 | Calls that hold wait only for sharers | `gate` |
| 20 | A call to a known non-leaf is declared | `destroyed-objects` |
| 20 | A callee's owner does not test that it is a leaf | `destroyed-objects` |
| 20 | A leaf's write, call or trade is not undone | **Not caught** |
| 21 | No one knocks | `destroy-in-a-circle` |
| 22 | No holder lets go in a circle | `destroy-in-a-circle` |
| 22 | No lock's waiter is refused | **new** |
| 23 | Waiters bar no one | `destroy-in-line` |
| 23 | A bar stays while its letter is overdue | `questions-to-a-failed-callee` |
| 24 | Waits do not count towards `timeout_ms` | `gate` |
| 24 | A draft takes the gate for an overdue shard | **new** |
| 25 | A taken lock sleeps despite `hold = true` | `holding-sleeps` |
| 26 | A destroy does not close its object | `destroy-and-go-on`, and **new** |
| 26 | A destroy needs no gate | `destroy-in-line` |
| 26 | A delete waits for no one | Story `removals` |
| 27 | A write that clashes does not pass a start | `starts-recover` |
| 27 | A start may declare | `starts-repeat-nothing` |
| 27 | Handlers pass a start's gate | **Not caught** |

The four that are not caught ran against every Luau test there and 153 stories, and not against seeds.

- Those in rules 15 and 20 remove a second guard, which acts only if the whitelist or the list of leaves is wrong. Each guard was seen to fire under another mistake of its rule.
- That in rule 27 is probably hidden because events are parked until a start ends.
- For rule 8, no program is known that shows the difference. A draft is still judged against the holder when it ends.

Not tried: `_upgrade`'s place in line, a start's patience, the logging of a first sleep, and the footprints that a new owner rebuilds. Rules 1 and 4 each have a mistake that was caught only by a test of how many are served, or how soon.

## Goods, replies and standing offers

One drawn market in six is now about one of these. Both the simulator and the fault harness run them.

| Question | Chosen | Over |
|---|---|---|
| What is minted? | Apples, which handlers also count, sell and run out of | A new item, which would meet no trade |
| How is a reply judged? | As a timer whose run also sees the version that its send made | A send, which must arrive. One with a reply may fail. |
| How is an offer told from the next? | It gives a number of marks that no one has, and the model keeps that like a field | A field beside it, which would make rivals clash whatever the gate knew of offers |
| Where does a withdrawal go in the order? | Nowhere, since it passes holders. It is judged by true time. | A stretch of its own |

| Mistake planted in the owner | Seeds with such a market that fail |
|---|---|
| A burn after a trade is dropped | 28 of 40 |
| A trade does not use up its offer | 28 of 40 |
| [Bug 860](bugs/860-a-reply-views-an-older-target.md) | 23 of 40 |
| Mints and burns are no part | 3 of 40 |
| An awaited reply is no part; a look at an offer is none | **None of 240 each** |

`goods-offers-and-replies-of-holders.test.luau` fails for each of the last three.

With no mistake, 1,300 seeds that all had such a market gave no wrong answer. In one the search ran out of patience, and found an order when it was given more. It now knows that a reply comes before each later cancel, and takes a second there.
Another 2,000 then passed. Two of them used over half of the patience, so a large sweep may meet a search that proves nothing.

The harness also has three smiths, who mint unique swords in sales of three parties and burn those that come back. `goods` judges them at rest, in each backup and after a restore.
It held in one run of 13,796 requests, with four faults and a restore, and objects to each of seven doctored records.

## Wrong guesses and blind spots

- The first `line` checker objected to one later handler that took the gate first. Some seeds did that with no cause that was found, once in about 200. The rule promises no order there, so it now objects to three.
- A client's write is allowed behind any earlier event of that client's that has a write or call, since the record does not show whether that event asked about its callee.
- `serial` does not compare a rival's send with a holder's earlier letter. [The model](model-of-the-rule.md#what-it-missed) and a Luau test do.
- Every generated sleep spells out `hold`, so the check at deploy is tested only by its own cases.
