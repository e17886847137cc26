# Claims

Replaced by [the gate](gate.md).

## The problem

At 76422ca a handler was atomic only [until its first effect](turns.md). One added call, read or second trade between a check and
its record, and a shop oversold with no fault at all: an edition of 10 sold 11 to 32, and a bank paid 1,800 from 1,000. That was the
second rule for creators that had proved too weak. The rule is now that an object's handlers act as if they ran one at a time,
unless they sleep or take a lock.

## Options

| Option | Result |
|---|---|
| One gate for the whole object, as in Orleans and Restate | About 100 lines, and right. Tried with `world.lock`, a toll served one visitor for each round trip, a cut-off visitor stopped the others, and mutual gifts deadlocked. |
| Gates that open during outgoing calls, as in Durable Objects | That is the fault itself. |
| Defer writes and calls into one commit | They return values, and cannot be undone. |
| Learn by failure which handlers need a claim | The first race still pays twice. |
| Claim only what was read | `write; destroy()` reads nothing, and pays every clicker. |
| Let rivals act first and wait later | Two handlers that each read one field, call, and write the other deadlock after their effects. |
| Let blocked calls time out and apply later | Tried with locks: two mutual gifts turned 200 gold into 220. |
| Drafts of several trades | They hold a buyer's coins while a third party is paused. |
| Claims, with all code ahead taken as unsure | Built first, and never released. Right, but 50 tolls that read a price, call and count ran one at a time. |
| **Claims, with [the code ahead](code-ahead.md)** | Chosen. |

Only the last two were built in the product.

## Choices inside it

**One table of modes serves every part.** A use of a field is also a use of *some* of the state, and of some of the object. Fields, a
listing of the state, `self.version`, keys, counts, items and `world.destroy` then need no rules of their own: four modes and one
table of clashes cover them.

**Any turn can be undone.** Before, only a first turn or one after a sleep could. Each turn now keeps the wait that opened it. A read or an
uncommitted trade is made again, since its view would have aged and its vote is dropped. A receipt or a verdict is logged as pending.
The same mechanism lets a trade pause a turn after an effect, so "call, check, trade, record" serves a crowd side by side.

**A waiter wakes the next.** Waking all who are free runs a whole line for each sale. Searching the line for each departure is quadratic when a
shop sells out. The search stops at the first waiter that is free, and that one searches again when it has run.

**Trades claim too.** The plan claimed items only if the handler had counted them. Then "take the coins, call, refund" let another handler
count the coins, or give them away, and the refund failed. A trade now changes *some* of an item, which clashes with counts and not with other trades.
A trade that is short, or is covered only by what other holders have gained, counts as a count. Making every trade exclusive was not built: it would serve
"take, call, refund" one customer at a time.

**What a call back uses joins its caller's claim.** Otherwise a rival could see the call back's change and not the caller's.

**The right of way became a claim that lapses,** and its file went.

## What the checkers found afterwards

| Case | Fix |
|---|---|
| A call timed out while its call back was half done. Each then waited for the other, and one was failed after its effect (seeds 39 and 786) | A call back that has a claim stays inside its caller, which waits for it |
| A call back added to its caller's claim without regard to the caller's code ahead, and closed a circle (seed 359) | A claim keeps what was foreseen, and must find it free whenever it grows |
| Two handlers each gave one of the last two pearls, and both heard that the second was lacking (seed 995). We had exempted that case, to avoid a circle | The exemption went. In the circle, one trade raises `conflict`, which a script can catch and refund |
| A rival kept its vote for a claim that lapses, which became a real one. The buyer's coins stayed held for 12 s (seeds 370 and 609) | Such rivals are woken when the claim lapses, and drop the vote if they must wait on |
| Two calls back in sibling branches each waited for the other, on behalf of their caller's code ahead (seed 20220) | That code need not be free of calls back inside it |
| A caller's computed field was one that only its call back had read (seed 1887) | A claim keeps the code ahead itself, and what it may use is worked out anew |
| A refused `world.destroy` told a handler that there were items, which a rival then gave away (seed 1002820) | The refusal is a count |
| A second trade waited for goods that paused drafts had reserved, and lost them to those later handlers (seed 1022544) | Such a trade is a count too, so the drafts give way |
| A short trade waited first in a circle, so the other handler was ended after its effect (seed 1020910) | A circle over an item is left to the trade that waits, whoever waits last. That may also be a restock, behind a handler that found none |
| With one apple sure and one gained by a holder, two trades under way each counted on the sure one | Others' gains and promises are taken off together, and not one or the other |
| A call back's trade returned and was then undone. A rival took the goods, and the caller found none | Those goods, and what a call back has gained, count as its caller's gains |
| A field that was read after an effect only then counted as one that a computed name might change, which closed a circle | It counts from the start |
| At ten times its capacity, a shop answered no one in time: a full line served each buyer just as it gave up | Newcomers are refused at half their deadline, and so is a waiter with less than two turns left |

## Measured

`workloads/edition`, five nodes and the driver on two shared cores, a release build without LTO of 37b5c6b. One run each, unless it says otherwise.

| Shop | Between nodes | Offered | Served each second |
|---|---|---|---|
| Checks, calls, trades and records one hot field | Loopback | 200; 2,000 | 196, with a p99 of 141 ms; 151, and the rest refused |
| The same | 40 ms | 100 | 5 to 6 |
| Reads a price, calls and counts | 40 ms | 5,000 | All, with a p99 of 210 ms |

A sale holds the claim for two round trips and three commits, so distance sets the first two rows.

With a stock of 200, 10,000 buyers at 40 ms, and the shop's owner paused for 3 s and later killed, three runs each sold exactly 200. About 16,000 of the 28,000
requests were refused while the stock lasted, and 18 to 28 timed out.

A fourth run, of 5ae4323, also sold 200, and that build served 153, 5 and 5,000 a second in the table's overloaded and last rows.

Instructions for each request in `crates/sim/examples/cost.rs`, against 76422ca, with the deadlines, retries and guards of the same week: purchases +1.5%,
doors +2.7%, writes +0.4% and key checks +4.6%. No function accounts for more than a third of that. [On real processes](runs/cost-of-small-pages.md) the rise is larger.
