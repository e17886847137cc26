# The rule of reaches

This rule is modelled in `crates/rule/src/reach`. [The product](building-reaches.md) follows it for calls one deep, and that page says where it differs.

## The problem

A handler that waits twice, or calls two deep, [holds its whole object](gate.md). With 40 ms between nodes, such an object serves 2 to 8 events a second.
The hold also guards *other* objects: a manager may call `get` and then `set`. So each easy cure loses updates in silence.

| Cure | What breaks |
|---|---|
| Reserve only the object's own parts | A get and then a set |
| Reserve direct targets too | Two relays share one database; a leaf views it; a leaf sleeps |
| Let go until a call back arrives | One last call, whose callee gets and sets; tickets that take two routes |
| Let every reader pass | An audit sees half a move |

`crates/cli/tests/bugs/other-objects-in-turn.test.luau` has those cases, and [guilds](guilds.md) draw more.

## Words

| Word | Meaning |
|---|---|
| Stretch | A handler from its start or a sleep, to its next sleep or its end. A taken lock or `hold = false` is a sleep. "Handler" below means a stretch. |
| Draft | A handler whose first turn has yet to stand. It can run again. |
| Open | A handler whose first turn has stood, and which has not ended |
| Letter | A write or call |
| Route | A field from which a handler takes a target's id |
| Reach | A set of places, each with a mode. An open handler has one for its code *ahead*, and one for each letter that is out. |
| Brief | A letter that is a write, or whose callee has no letter or sleep, and so takes one turn. Any other is *deep*. |

The modes are read, count and change. Two uses of a place *clash* unless both read or both count. A change covers the other two modes.

| Use | Place and mode |
|---|---|
| The object's own field, key, item or timer | That part: read, change, or count for a `+=` |
| The time | The clock, as an own part: change. A callee's clock is part of the callee's object. |
| The handler's own view of X | X: read. Also a place "our views of X": change, so that views keep their order. |
| Its trade with X | X and the own items: change |
| Its letter to X | X: change, whatever the callee does. Also all that the callee reaches. |
| A callee's view of X; its trade with X | X: read; X: change |
| A deeper callee at X | X: read if it only reads its object. Count if it only counts and reads routes, and tells nothing of the sum. Otherwise change. |

## The rule

The model's comments cite these numbers. `ruling.rs` applies them in this order: the lane, the bounds of 5, the fetches of 8, the walk and its questions, the own reach, older reaches, bars, passing, and the knock.

### 1. The reach

At each wait, a *walk* finds the reach of each new letter, and of the code ahead.

- The walk takes every path: both sides of each test, the code behind each `pcall`, and the earlier lines of a loop that can come round again.
- It stops at a sleep only if no path avoids that sleep. A callee's walk goes through its sleeps.
- A route that the walk reads from the object's own state counts as **read by that turn**, for clauses 3 and 6. It is also in the reach until its last use.
- A reach never grows. If a later walk cannot show a letter or the code ahead, the previous reach ahead stands for it.
- Each later turn, with its letters' reaches, must lie within the previous reach ahead. Otherwise the turn is undone, with `conflict`.

### 2. What cannot be shown is everything

*Everything* changes every place, and is deep. It is today's hold. A letter and the code ahead are judged apart, so a holder's known letter still has a small reach. These are everything:

- A target that comes from an answer, or is computed.
- A route that the same handler may have changed earlier, or in a sibling branch. At the own object that is a change of the field. At a callee it is any earlier change of that object, apart from counts.
- A callee, at any depth, that can write to, call, view or trade with the handler's own object.
- Calls more than three deep.

A letter that is everything may call back. A call back takes its rank **just before its nearest caller** at that object. So it never waits for its callers, and they wait for it even if their call times out.
Otherwise it is a handler like any other, and **it keeps its place in its lane**.

### 3. Ranks

A handler takes the next rank when its first turn stands. A turn stands only if its uses and its letters' reaches clash with no older open handler's reach, ahead or in a letter.
Otherwise it is undone, and waits. The code ahead of the turn is not compared, except in clauses 7 and 10. To a draft, all open handlers are older.

So a younger use comes only when the older reach has lost that place. Every clash follows rank, and an older handler never waits for a younger one.

### 4. Letters

A letter keeps its reach until its receipt or its timeout. A target starts one sender's letters in the order of posting, each when the first turn of the one before has stood. That is their *lane*.

So a new letter may *follow* an older brief letter to the same target: the target itself is left out when those two are compared. The rest of their reaches is still compared, and views and trades never follow.

After a timeout the letter may land at any time, as documented. A call back that has not yet stood then becomes an ordinary draft, and **drops its views, votes and answers**.

### 5. Questions and bounds

A draft asks the owner of each target, now or ahead, what the callee reaches. That owner walks the callee and asks onwards. Only drafts ask. An answer has the reach, whether the callee is brief, whether it is a leaf, and the objects whose routes it relied on.

- An answer that relies only on code holds until a deploy.
- An answer that relies on X's route must not be fetched while an older handler's reach changes X. The draft waits for that handler.
- A draft drops that answer when a rival stands or knocks with a reach that changes X. An open handler drops it when its own letter may change X.
- If an answer about the code ahead is overdue, the code ahead is everything. So a branch that never runs does not wait for a failed node.

Each letter carries its reach and whether it is brief, as a *bound*. It also carries **the bounds of all the letters that caused it**. A callee's turn is undone with `conflict` if it goes beyond any of them, or if it waits under a brief bound.
A callee's own letter is not compared with its bounds when it is posted, since the callee's walk may know less than its caller's did. The next callee's turn is.

That `conflict` comes only after a deploy, after an outsider has changed a route, or after the letter has timed out. If the callee has done nothing and its caller is a *reader*, the caller starts again instead.
A reader is a handler on its first try that has changed nothing, and has posted one letter.

### 6. Passing

A draft that cannot stand, and whose first turn ends it, may *pass*. It counts as earlier than all open handlers, and takes no rank.

- It must clash with nothing *used* by the oldest open handler or any younger one, **even one that has ended**.
- What a handler has used is its turns' uses, the routes that its walks have read, and the reaches of the letters that it has posted. A letter that is everything has used all other objects, but no own part.
- What a call back uses is noted for its callers at that object too.
- When a callee views or trades with an object that waits for it, that object notes the use for the waiting handlers before it answers.
- A passer that has taken a view or the time must change nothing.

### 7. Fairness

A draft that waits for a reach *bars* later drafts with what it wants: its first turn's uses and its letters' reaches. A later draft is barred if its **whole** reach clashes with that, the code ahead included.
A draft that waits to ask for X's route wants a count of X. Bars do not stop passers, calls back or open handlers.

### 8. Views and votes

A fresh view or a vote may be fetched before its turn can stand, so that the round trips overlap.

- The fetch waits while an older handler has a letter out whose reach clashes with it.
- The answer is dropped when any rival's turn stands whose uses or letters clash with it. That goes for a refused vote too.
- A vote is dropped when another handler needs the items that it holds.

### 9. Handlers with one letter

A handler is *light* if it has no trade, no sleep that a path can avoid, and at most one letter, which is a write or a call to a leaf. A handler of one turn is light. Today's exceptions hold **between two light handlers only**:

- Their letters never clash. So a leaf's views, and what it does after a sleep, are in no order.
- The older one's counts ahead are left out, and may land late.
- If the older one has nothing ahead but views, those are left out too, and may show later handlers.

A light handler's call needs no route. If its leaf's reach is not known, the letter is deep, changes its target, and reads every object, its own included. The letter says "leaf", and a callee that is none is refused before it starts.
A reader may post such a letter with no question. That guess keeps every other kind of handler from changing anything until the receipt, so guess only while no answer is at hand.

### 10. Deadlocks

Ranks make no deadlock within an object. Between objects, three things apply.

**A callee must not wait in rank behind a deep handler.** If any older open handler has a deep letter, out or ahead, a called handler's first turn stands only if its code ahead clashes with no older reach either.
Then every deadlock contains a letter that has done nothing, and can be refused.

**Knocks.** A first turn knocks if it ends in one letter, is no reader's, and would keep premises, or more than counts of its own object. One that would keep everything takes its rank first.
Any other takes no rank, and leaves an *intent* of what it would keep. The target answers once no handler there keeps a part against the callee's, or intends to. The turn then runs again like any draft's.
Only knocks wait for an intent. A knock takes away the intent of a draft that waits at its own object, which must then knock anew. A call back does not knock, nor does a letter to an object that waits for this handler.

**Tracers** follow one wait of each handler: its first letter, the head of its lane, the oldest reach in its way, the first bar, or the rival that keeps its knock waiting. In a cycle they apply the first remedy that suits any member:

1. A barred draft ignores bars from now on.
2. A knocker lets go, **if the cycle waits for its rank or its intent**, and not for its place in a lane or for its answer.
3. A reader's letter is refused, and the reader starts again.
4. Any other letter that has done nothing is refused with `conflict`.
5. What is left has a callee that has slept. It lasts until a timeout, as today.

### 11. Failover, sleeps and deploys

Each turn logs the rank, whether the handler is light or a reader, its letters' bounds, and **the reach ahead whenever that has shrunk**. Answers, fetches, knocks, bars and what has been used are not logged.
So a new owner takes everything as used by the handlers that it inherits, and no one passes them.

A sleep ends the rank. The handler comes back as a draft, and asks again. A deploy leaves open handlers their code, and reaches are names, so they bind new code too.

### 12. Premises

What a handler has used of its own object's state is its *premise*, unless the handler is light. Premises are logged.

- No younger turn changes a premise that the handler has only read.
- No younger handler that has clashed with a premise ends first. A light one does not even stand, since its later turn is not compared again.

Without this clause the order of handlers is still right. But a younger handler's client could act on its answer at an object that the older one has yet to use. A scenario's `Reaction` is such a client.

## What the model broke

The first design had clauses 1 to 7, and had argued the rest. Each row is a `Mistake` with a case in `cases.rs`. Drawn scenarios led to the three marked ones. The others were found in writing the model, and their cases confirm them.

| First design | Counter-example | Mistake |
|---|---|---|
| Knocks and tracers stay as they are | A and B call each other, and will each set `p`. Each callee writes to a third object, and then wants `p`. Both have had an effect, so no letter can be refused, and all four wait for a timeout. | `CalleesWaitInRank` |
| Log the reach once, since a larger one only waits more | A callee stands beside a reach that has shrunk. A failover restores the first reach, and makes the deadlock above. | `OnlyTheFirstReachIsLogged` |
| A passer must clash with nothing used | It changes a route that a walk has read and no turn has used yet. The handler's next letter goes beyond its reach. | `WalkReadsNothing` |
| A later handler asks again if this object changes a callee's route | The question passes the older letter that changes it; or the answer came before that letter was posted | `QuestionsPassOlderHandlers`, `AnswersOutliveRivals`, `AnswersOutliveOwnLetters` |
| A letter carries its answer | A deploy turns a count two calls deep into a change. The relay's own bound allows that, and tickets cross. | `OnlyTheNearestLetterBinds` |
| The same | A deploy makes a brief callee sleep. It touches nothing new, but a follower lands inside it. | `TurnsAreUnchecked` |
| A call back goes straight in | It passes an earlier write from the same object, which it had followed | `CallBackSkipsItsLane` |
| Ranks go by first turns (drawn) | A call back is younger than its caller. The call times out, and the caller changes a field between the call back's read and its write. | `CallerPassesItsCallBack` |
| A knocker in a cycle lets go (drawn) | The cycle waits for its place in a lane, so it knocks again for ever | `AnyKnockerLetsGo` |
| A timeout just ends the reach (drawn) | A call back fetched a view inside its caller, and stands on it as a rival | `LateCallBackKeepsItsViews` |
| A waiter bars what it wants | A stream whose first turns clash with nothing keeps taking ranks before it | `BarsIgnoreTheCodeAhead` |
| The same | A bar closes a cycle, and a letter gets a needless `conflict` | `BarsHoldInDeadlocks` |
| Ask all targets ahead | A branch that never runs waits for a failed node | `QuestionsWaitForEver` |
| The exceptions for one letter are counts, and leaves' views and sleeps | A write and then a view of one common target goes side by side today, and would go one at a time. [Guilds](guilds.md) showed that. | `NoExceptions` |

Two simpler cures for the first row were weighed. To compare the whole reach of every callee is safe, but callees that record after one write then go one at a time (`CalleesNeverWaitInRank`).
To give the waiting callee a `conflict` would end a handler half-way, which the docs rule out. That was not modelled.

## What was checked

| Check | Result |
|---|---|
| Planted mistakes | 66, each with a case that the rule passes and the mistake fails |
| Shapes that must overlap | 14, among them two writes, a common bank, loops, `world.all`, a quote and a sale, a sale and a write, and counts two and three deep |
| Drawn scenarios | Before premises and intents, seeds 0 to 55,000 gave 68 million states and no counter-example. 1,705 of them had over 30,000 states, and were not finished. |

A scenario has two or three events on four objects, and at most one timeout, failover and deploy. The judge puts two handlers of one object in order whenever their uses clash, at any object, and requires that to make no cycle.
That is stricter than comparing results, since every use counts as seen. Uses under a letter that has timed out are left out.

## What is not modelled

| Left out | What the builder must decide or test |
|---|---|
| The real walk | The model's code has no tables, closures or helpers. A change that is taken for a count is the one flaw that no check at run time catches. |
| Counters that read | The model has one route, and nothing can count it. In the product, a counter may read only fields that hold strings. |
| Sends, emits, spawns, locks, starts, `world.destroy`, `hold = true` | Sends and emits are parts, as today. The first design makes a callee's spawn, a start, a lock, a destroy, `hold = true` and over 256 objects everything. |
| Clients' and timers' order | Only one client's first two events are modelled. Nothing passes its own avatar or sender, and timers never pass. |
| Views that are not fresh, and outsiders' changes | The model does not show why a passer that has looked must change nothing, nor why today's counts land late only if their handler has not looked. Keep both. |
| Cached answers | Each draft asks for itself. An answer that relies on no route can be shared, at the price of `conflict` just after a deploy. |
| A tracer that moves | The model sees a cycle at one moment. [The model of holds](model-of-the-rule.md#the-tracer) has a moving one. |
| A lagging log | Every turn is saved at once, and a receipt arrives at once |
| Calls back among themselves | They are judged as part of their caller. Against each other and a caller that has given up, only their own object's parts are judged, and only if they make no call. |
| Several timeouts | Two callers that both wait for late calls back may deadlock until a timeout |
| Rates | Nothing says how often a busy object's knocks wait, or how many `conflict`s `workloads/circles` would get. Light handlers and passers can outdate a draft's view for ever, so keep today's limit on setbacks. The number of open handlers needs a bound too. |
