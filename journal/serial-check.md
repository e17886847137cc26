# Checking that handlers act one at a time

## The problem

At 76422ca a shop that checked its stock, made one call and then recorded the sale oversold, and 200 default seeds passed.
The `serial` checker ran one *turn* at a time, as the core did, so it agreed with the core about the very thing that was
wrong. It also accepted any failed trade, which hid an old `insufficient` that was acted on after a restock.

The new check is written from the rule for creators alone. On the code before claims it fails 65 of the 200 default seeds,
of which about half have shops.

## Choices

| Question | Chosen | Over |
|---|---|---|
| How are handlers made? | As Luau source for each seed | An interpreter of steps, as the actors have. Anything may lie ahead of an interpreter, so every handler would claim everything and the compiler's analysis would go untested |
| How does a handler report? | Strings in locals, and `world.send` | The old helpers `saw` and `note`. A call to a script's function may be any trade or store call that the script names, so every handler would have had code ahead. A counter in the state would make all of them clash |
| What does the model run? | The trail: each line's number and the value that it saw or left | Following the lines from the values seen, as before. That needs the rules of turns a second time, and cannot follow `world.all` |
| In what order? | A search, within windows that the book and real time give | The book's order alone. A turn that fails sends no note, nor does a trade that stands after it, so some stretches have no place in the book |
| Where does it live? | A crate of its own | In `sim`, on which the harness would then depend |

Only the chosen options were built. A stretch that changes nothing is placed as early as it fits, so the search branches
only on stretches with an open window, trades with no known end, and calls back whose caller gave up.

Trades no longer carry a marking item, since a shop must be empty to be destroyed. The model tries an unreported trade both
ways, and the last counts of both sides decide.

## What it found

Each was found within the first 1,300 seeds on the first versions of claims.

| Fault | Cause |
|---|---|
| An update was lost: read, call back, read again, write from the first read | A second look lifted the guard |
| Handlers deadlocked over fields, and got `conflict` after an effect | What a call back used joined its caller's claim unforeseen. And a call back whose caller had timed out became its rival |
| Two handlers each gave one of the last two items, and each was short of a second | A short trade did not count as a count once the handler had traded the item |
| A buyer's items stayed held for 12 s in a calm run | A waiter kept its vote behind a claim that lapses, and then behind a real one |
| A client's plain read waited for seconds | It was parked behind an event that waited for `_upgrade`, which waited for a claim's holder |

One alarm was the checker's own. A run that ended in `insufficient` had no event after its call back, which was therefore
taken for a later handler. The failed trade now counts as work left.

## What it allows

- A handler with nothing ahead holds no claim, so it can get `not_found` after its last call if a rival destroys the shop.
- A handler may get `conflict` in a circle of up to four in which someone needs a key, a count or a computed field that is new to it after an effect.
- In a circle over the last of an item, only a trade may get `conflict`.
- A buyer's shortage is judged by the least that the buyer can have held, not at an exact moment.
- `isolation` takes a handler with a helper, closure, `pcall` or computed name to clash with any other. The actors' handlers all do.

## Planted bugs

Each was planted alone, and run on the 200 default seeds.

| Bug | Seeds that `serial` fails |
|---|---|
| No claim on a changed field | 7 |
| Claims are lost in a failover | 15 |
| Nothing is ever ahead | 47 |
| A second run keeps an old fresh count | 4. One run of the fault harness, of six faults, caught it too |
| A restock does not outdate a failed trade | 8 |
| Everything is always ahead | **None.** It costs only time, and `isolation` excuses too many of the shops' waits to see it. [`claims`](#faults-that-cost-only-time) now does |

The fourth and fifth at first survived. The market that was meant for them moved items only by the shop's own trades, and
its later reads were of the buyer, both of which bring the buyer's replica up to date. It now has plain transfers, and
waits on a third object. The last was tried only before that change.

## Later finds

A sweep of some 2,000 further seeds found three more kinds, in about one seed of 250.

- After a second look, a store into a nested table of the value that was already there did not start the handler again, so one of two increments was lost.
- After a second look and an effect, a write from the first look was missed if it lay two closures deep.
- Handlers whose calls back used fields that no one foresaw waited in a circle, and one got `conflict` after its effect. Seeds 1887, 1900 and 2552 showed that at 43ffb79.

## Circles, and three false alarms

Of 24,000 seeds, 32 failed this check. Twenty-eight of them were circles.

| Seeds | What happened | Whose fault |
|---|---|---|
| 19 | One handler first needed a key or a computed field after an effect. The other had foreseen all that it used, waited last, and failed | The checker's, which looked for the key only in the one that failed. It now looks for a circle through that one, with such a wait in it |
| 8 | A handler's first trade was short of what a rival had traded, and the rival waited for its field. The trade raised `conflict` | The checker's, which wanted both to have traded. No order fits: the handler read before the rival, and would lack goods after it |
| 1 | A short trade waited first, so the other handler was ended after its effect | The product's. A circle is now left to the short trade, whoever waits last |

Most of these circles could be avoided, if a first claim waited whenever it clashed with a holder's code ahead. That was not built: a handler that calls an object
out of reach and then restocks would stop every buyer.

Small clusters with twice the visits and little other work found the false alarms about ten times as often.

| False alarm | Mend |
|---|---|
| The search gave up on right histories. It put off stretches with no end to their window, and learnt of a wrong guess at a trade only at the last | It drops an order that has lost a value or a count that is still needed, and also tries such stretches early |
| A call back whose call had timed out went on beside its caller, and ended between two of the caller's later turns | It goes where the book has it |
| Of two calls back from branches, one only read and so had no note, and was put first | It must fit before or after the other. It had gone unchecked if the branches were its caller's own |
| Only the first six unanswered calls back were tried both inside their cause and after it | Those at the dead end are tried first |

A first mend excused a circle by an unforeseen key between any two rivals, and review found that too loose. With the key required on the circle itself, a build
that ignores the code ahead fails 68 of 300 of those dense seeds.

## Where a call back goes

In two sweeps of about 200,000 seeds, several more failed only because the search did not find the order. A call back whose call has timed out may have run inside its cause or as its
rival, and the search tries few guesses at once. A better guess from the book's places alone mended some seeds and broke others.

The guess now goes by the data. A call back that shares nothing with what its causes had done fits as a handler of its own in either case, so it is first taken for one.
One that does share is inside if its last work on the shop came before its cause ended. No order is allowed that was not before.

## Waits that need no failed node

`isolation` blamed two waits that no failure caused. In seed 11002404 two shops' handlers called each other with work left, and each callee had had an effect, so only timeouts parted them. The check now allows a
timeout for each such call that failed while the other shop was calling. And in a script that may destroy its shop, a handler with a later wait takes the gate though it uses nothing, which is [bug 174](bugs/174-bystander-waits.md).

## Faults that cost only time

No answer shows that a waiter was passed, or that a claim was wider than it had to be.

| Option | Why not |
|---|---|
| Tighten the times that `isolation` allows | Not built. It runs in one seed of seven, and each bound needs a margin that hides short waits |
| Infer the line from undone runs | Not built. An outdated draft looks the same as a waiter |
| **Have the owner report who joins a line, leaves it and claims** | Chosen. It trusts the owner for what a turn used, which `serial` checks, and judges the order and the code ahead by itself |

| Planted bug | Of 200 seeds, those that `claims` fails |
|---|---|
| A first claim ignores the line | 126 |
| It waits only for later waiters | 128 |
| A waiter that runs again goes to the back | 25 |
| All but `world.destroy` is always ahead | 98 |
| A trade ahead counts as a count too | 32 |
| A handler with nothing ahead keeps its claim | 83 |
