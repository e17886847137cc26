# A model of the handlers' rule

This model of holds was deleted when [reaches](building-reaches.md) were built. Commit 654feb56 has it, in `crates/rule/src/hold`.

## The problem

Claims were mended case by case, and the list of known issues went from 26 to 54. Each fix was argued in prose, and each argument left out a view, a clock, a timer or a gift.
Seeds found such holes only after the code was written, and only if the generator happened to draw the right two handlers.

## What was built

`crates/rule` runs tiny programs on three objects through two interpreters: the mechanism, and a naive reading of the creators' rule. It tries every interleaving of both, and
each outcome of the first must be one of the second. The design study wrote the first such model. It was written again here in files of one job each, and its cases became tests.

| Question | Chosen | Over |
|---|---|---|
| In what language? | Rust, with a search of 40 lines | TLA+ or a model checker's crate. Neither was tried. The comparison of two sets of outcomes is no invariant, and `cargo test` must run it |
| How is a state remembered? | By a 64-bit digest | The whole state, which has a dozen vectors |
| How is it known not to be blind? | Each clause can be switched off, and a named case must then fail | Trusting a clean sweep |
| What runs by default? | The cases, and 1,000 seeds of at most 5,000 states, in 6 s | All cases. The six largest payments take over half a minute, so they go with a long sweep |

Seeds 0 to 30,000 gave 33.7 million states and no counter-example. 857 of them were too large to finish. That was before the last five changes below, each of which had 1,500 to 8,000 seeds.

## Changes to the rule that went through it

| Change | What the model said |
|---|---|
| A callee's view of its caller joins the holder's footprint | It needs three things: every such view goes to the owner, the holder's footprint gains all fields, and that is saved before the answer. Without any one, `x = call() + 1` loses a passer's `x += 1` |
| Knocks after a sleep, waived knocks, and a holder that declares its last call | Three more circles are served |
| A handler lets go when it has only views left | Safe, also after a trade and in a call back |
| A client's plain request passes its event that waits at a held gate | The specification had to allow it. Otherwise one stuck event stalled a game server's reads of that object for up to 17 s |
| A holder that has ended no turn lets go while its view or vote is overdue | Safe |
| A holder's letter keeps out a passer's send | See below |
| A caller with changes takes a reading handler for a leaf only if its script has no letters | It ends [bug 640](bugs/640-leaves-that-read-their-callers-conflict.md), and a ring of three with the same cause |

## The tracer

At first the model saw each circle at a glance. The cases of circles now run with a tracer too, which moves one wait at a time and parts a circle on what it has seen, however old. That takes up to 18 times the states.
No case hangs, breaks the rule or gains a `conflict`. Only one tracer is under way at a time, and drawn scenarios have none.

Seed 42464 then broke the rule. The model refused a former leaf only at its first letter, after a sleep had saved a turn, where the code refuses it before it starts. With that mended, seeds 40,000 to 46,000 gave 7.3 million states and no counter-example.

## Goods, replies, starts and questions

These had been built without the model, so they were added afterwards.

| Added | Mistakes that fail a case |
|---|---|
| Mints and burns, and a client's burn that passes any holder | Goods are no part; a holder checks its burn only once; a fresh answer ignores what a burn found |
| Sends with a reply, which may time out, be cancelled or be refused in a circle | Replies are no part; a cancelled one runs; its receipt does not raise what the object must see |
| A start, which closes its object, and which every write passes | Events pass it; a write passes its object's send there ([bug 802](bugs/802-a-write-passes-a-send-at-a-closed-object.md)) |
| Lent causes | None are lent, so a parent and its child get `conflict`; a holder that has not called the start lends too |
| Questions, and a line for one client's two events | A question is passed; an answered caller passes the line ([bug 800](bugs/800-an-answered-caller-passes-the-line.md)) |

Two of those mistakes were in the product: bugs [860](bugs/860-a-reply-views-an-older-target.md) and [861](bugs/861-a-fresh-view-older-than-a-burn.md). Both showed while the specification was being written, before any search had run.

Seeds 0 to 6,000 then gave four counter-examples, all from one slip in the specification, which did not let a reply time out before a late answer. With that mended, seeds 0 to 14,000 gave 17.7 million states and none. 546 were too large to finish.

The specification gives events for no avatar no order, since the promise lets a waiting one be passed. Two named cases assert it instead.
The model's start never fails. It has no restore, which was the other cause of bug 802, no question to an overdue shard and no retry before a refusal.

### A draft that only reads

A handler that reads a busy field and then reads fresh takes the gate after two setbacks, and its rivals wait. The history check's `compare` does that for 600 ms at 40 ms. It changes nothing, so it might seem to need no second run.
The model refuses that (`OnlyDraftsWithChangesAreOutdated`): an audit reads its own purse, a rival pays another, and the audit finds the coin in both. So the wait stays, as the rule says. Reading fresh first avoids it.

## What it missed

A passer counts as earlier than the holder, but its send lands after the holder's earlier write. A shop then stays open while its sign says closed. Handwritten scripts found that, and the model had not,
for two reasons. The specification allowed passing on the mechanism's own terms, and it let a write overtake a send that had begun. And the scenarios that are held to strictly one at a time have no sends.
Two interpreters by one author share that author's blind spots.

It also cannot see a receipt that overtakes the verdict of its callee's gift, since it has no gifts. [`serial`](judging-the-gate.md) found that one.
