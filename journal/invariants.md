# Checking an owner's invariants after each step

## The problem

An owner lists a waiting handler in up to eight places: its scene, its lane, its gate, the alarms, the locks, the live trades, the pools of memory and the ledger.
Nothing compared those. The simulator's checkers judge what clients see, so they found a wrong index only if it went on to spoil an answer, and then much later.
A leaked charge or a lost alarm spoils none in a run of 30 seconds. The handlers were about to be rebuilt, and a rebuild for speed cannot keep the simulator's digests.

## Options

| Option | Why or why not |
|---|---|
| Assertions where the state changes | They cost real nodes time, and a forgotten update has no place to assert in. Not built. |
| Compare with the owner that a takeover would build | It covers only what is logged, and so no draft, lane, line or sale. Not built. |
| **Derive each index anew from the handlers and the ledger, between steps** | A real node never calls it. Each room has one file, `invariants.rs`. |

A node may have 400 rows checked for each step, on average. A larger world is checked less often, by a count and not by a clock, so a seed still replays. A ledger is recounted only when its revision has changed.

| Seeds | CPU time without | With | Digest |
|---|---|---|---|
| 1 to 100 | 151 s | 200 s | The same |
| 1 to 200, with [bazaars](fast-paths-in-seeds.md) | 369 s | 422 s | The same |

Each is one run of the debug build on a busy machine, so the cost is known only to lie around a quarter.

## Planted mistakes

Each mistake ran on seeds from 1 up, until one failed. That seed then ran again without the invariants. Later seeds might have found more without them.

| Mistake | Seed | The invariant that it broke | That seed without invariants |
|---|---|---|---|
| A scene does not count a draft out | 1 | A scene counts its drafts | Passes |
| A draft lets go, and does not stir the line | 1 | A line that may move is stirred | No rest at the end |
| A holder leaves, and its waiters are not tested | 1 | A waiter is woken, or filed under what it waits for | No rest at the end |
| A sharer's counts stay in the index | 2 | The index of declared letters equals a recount | Passes |
| A handler leaves its lane barred | 1 | A lane's bars are those of its handlers and requests | No rest at the end |
| The next in a lane is not woken | 1 | Something will wake a waiting handler | No rest at the end |
| An ended handler keeps its alarm | 1 | The alarms are the handlers' | Panics |
| An alarm ignores a draft's patience | 1 | An alarm rings by its handler's first deadline | Passes |
| A new owner forgets a lock | 1 | A taken lock has one holder | Passes |
| A handler's end is not logged | 1 | The ledger has the logged handlers | `timers` objects |
| One release clears the flag of all holds | 1 | An object is flagged if it has holds | Panics |
| The sum of many holds keeps a released debit | 3 | The sum of holds equals a recount | Passes |
| A plain swap ignores reservations | 4 | An object has what it holds and reserves | Passes |
| A usual reservation is not counted out | 1 | The sum of reservations equals a recount | Passes |
| A dropped wait does not abort its trade | 1 | A live trade's handler knows of it | Passes |
| A sale stays in its lane | 1 | A lane lists the sale that has its request | Passes |
| A vote does not wake its sale | 1 | A sale with news is in its queue | Passes |
| A sleeper is charged as passing memory | 1 | A waiting handler's payer is charged for it | Passes |
| A letter's bytes are not given back | 1 | Letters are charged what the outbox holds | Passes |
| The shard's total keeps what was removed | 1 | The totals equal a recount | The audit of the files objects |

One more was not found in 100 s of seeds: a trade that backs off keeps its reservation. Its tables still agree with each other, so only a checker of waits could object.

## Wrong guesses

The invariants found no bug in the product. Three of them were first written too strictly, and each exception is a state that a rebuild must keep or remove.

| First guess | What the code rightly does |
|---|---|
| A waiting handler has a timed wait, a place in a queue or an obstacle | A stalled start waits for its object's start timer. A shelved handler waits for its object to open, and a withheld one for the operator. A timer's draft is woken a step after its retry has ended. A trade that has had its votes outlasts its deadline. |
| An awaited letter is in the outbox | A restore brings handlers back before their letters, and a stalled start marks a call that has had effects with `SPENT`. |
| A waiter at a gate has the alarm that it names | It keeps the time of an alarm that has rung, until it is tested. |

Since [a handler has one state](one-state.md), a shelved or stalled handler says so itself. One more invariant requires the frame, the draft and the waits that go with each state.

## What is not checked

Timers, watches, sessions, streams and replicas have no invariants yet. Nor have the heaps of waiting handlers, which a node counts over all its shards, or an owner that is still taking over.
