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
and only one market in three is drawn for overlap at all. So the default seeds are far too few to guard most clauses. The model's cases guard the rule, and the Luau tests were not run against these mistakes.

## Wrong guesses and blind spots

- The first `line` checker objected to one later handler that took the gate first. Some seeds did that with no cause that was found, once in about 200. The rule promises no order there, so it now objects to three.
- A client's write is allowed behind any earlier event of that client's that has a write or call, since the record does not show whether that event asked about its callee.
- `serial` does not compare a rival's send with a holder's earlier letter. [The model](model-of-the-rule.md#what-it-missed) and a Luau test do.
- Every generated sleep spells out `hold`, so the check at deploy is tested only by its own cases.
