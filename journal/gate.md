# The gate

It replaces [claims](claims.md) and the search of [the code ahead](code-ahead.md).

## The problem

At 7cc21189 an object's handlers were meant to act as if they ran one at a time. To keep busy objects fast, the owner searched
each handler's bytecode for what it might still use, and let rivals in on that guess. Each view, clock, timer or gift that the search
left out became a silent wrong answer. Mending them one by one did not converge: the list of known issues went from 26 to 44, 47 and
54, and over 30 of those lay in this mechanism. No creator could follow its rules either.

## The designs that lost

Each was tried in the real code, on one hot object with four nodes on six busy cores. Each figure is from one short run.

| Design | Answers a second, at 0 and 40 ms | Luau tests newly failing | Of those, `conflict` in a circle | Net lines |
|---|---|---|---|---|
| 7cc21189 | 5,000 and 5,000 | | | |
| A plain gate: a handler that waits holds its object | 445 to 490, and 8 | 240 | 154 | −4,706 |
| The same, with a first turn's changes private until its call is answered | As slow | 115 | 27 | −4,636 |
| A gate that handlers can pass and share | 5,000 and 5,000 | 162 | 123 | −3,680 |
| Both of those | Not measured | 61 | 22 | About −3,600 |

The shapes were "count, write or call, return", "read a price, call, count" and "check, write, record under a key". "Check, call,
record" served 430 to 490 and 8 under every design, as it must.

- **The plain gate** is right and tiny. But it took shapes that the manual promised from 5,000 a second to 8, one failed callee stopped
  its caller's object, and two purses that paid each other got `conflict` after an effect.
- **Private changes** are a transaction for each event, as far as one object can have one: nothing shows until the call is answered, so the
  handler can start again. That served the circles, and was exactly as slow. A callee could also miss what its caller had done. To go
  further, and undo callees too, every call would be a two-phase commit that held several objects across round trips. That was not built.
- **Passing and sharing** kept the speed, and left circles open. They were kept, and circles got a knock.

## What was built

The rule was first written as a model, `crates/rule`, which tries every interleaving of small programs against one that runs handlers one
at a time. It found no counter-example in 97 million states. The code follows the model, and decides by what a turn *has* used. The only
search of bytecode left is a whitelist, whose gaps cost only waiting, and whose proofs are checked when the handler ends.

| Choice | Why |
|---|---|
| A turn runs first, and is judged afterwards | An object that no one holds pays one look-up. Nothing is foreseen, so nothing is foreseen wrongly. |
| Each waiter is filed under the one that it waits for | Testing the whole line whenever one of 200 sharers leaves is quadratic. Waiters that bar each other form a chain, so a departure tests one. |
| One mechanism for every wait: undo the turn, and stand in line | Reads behind a declared letter, questions and knocks all get their timeout, their bound and their place from it. |
| A count is "a change of some" of its field | The table of modes already said that two of those do not clash. |

## Where the code left the design

| The design said | The code does | Why |
|---|---|---|
| A draft learns of a leaf from views of the callee and its script | It asks the callee's owner, in one unlogged message. A handler that has only read just guesses, and starts again if it was wrong. | Two fetches, one of them of a script's whole source, would have made the standard mix's call dearer than at 7cc21189. |
| A read after a first trade only pauses | It ends the turn. If only reads of others lie ahead, the handler lets go there. | The model's purse has no view. A real handler must see its own trade, and without the second rule a stall that reads its buyer held its object. |
| A callee's view of its caller protects nothing | The callee first tells the caller's owner, which logs the read in the holder's footprint | `n = call(callee_reads_n) + 1` lost a passer's `n += 1`. A token holds 16 bits of its object's hash, so a callee knows which reads to announce. |
| Only calls back and plain writes pass old claimants | Anything passes them by the usual rule | Their footprints are taken to have every send, emit, timer, watch and spawn, which needs no special case. |

## Wrong guesses

- **That a question could be passed like a read.** 7cc21189 promised that a handler which changes its state before it first waits keeps its place
  among its client's requests. Letting others pass broke 22 tests of that. Holding the client's requests outside the line kept the order, and
  asked one question for each round trip. Now they wait in the line, where they ask side by side. Only other avatars' events pass, and only once
  the question is overdue.
- **That a handler which has let go should see its object's later trades.** A count of a busy purse then never settled. Holding for counts mended that, and served 20 buyers in 2.3 s. It now sees what had been done when it asked.
- **That whatever joins a holder's footprint ends its chance to start again.** A callee's view does not, and two objects whose callees read their callers got `conflict` in 9 rounds of 10.
- **That logging a handler at its first sleep changed nothing else.** A watch's handler that slept first paid twice after a crash, since its news was
  logged only with an effect.
- **That a passer's send needs to clash only with other sends.** A shop wrote `open` to its sign and held. A rival closed the shop and sent that to the sign, passed, and so counted as earlier,
  but its send landed last. A write or call now reads its target, and a send changes it.
- **That a waiter may keep its count of its own items.** The holder's callee gave a sword whose verdict was late, and the waiter ordered a second (seed 820). A receipt now spoils such a count.
- **That a waiting write can be retried at its deadline.** A resend under its key had moved the deadline, so it joined the line again at once, for ever.
- **That old handlers could all follow the new rule.** 7cc21189 let a call back wait for a lock. That lock's holder then waited for the gate, for good. It is now let in.

## What it costs

`x = x + 1`, an assignment, or an emit after a look no longer goes side by side after a write or call. A read waits for its object's
declared letters to the same target. The second removed the fresh reads that [shortcuts](fewer-legs.md) had needed.

The stories in `hot_objects.rs` send 5,000 events a second to one object at 40 ms, in each shape, beside rivals whose callee has failed.

Instructions for each request, with the client and the simulator, by callgrind on the `cost` example in the dev profile. The write was measured
before it stopped working out a footprint that no one needs.

| | A count | A purchase | A door | A write | A call to a leaf |
|---|---|---|---|---|---|
| 7cc21189 | 26,336 | 125,914 | 49,385 | 120,488 | 192,225 |
| The gate | 25,926 | 127,907 | 48,209 | 129,644 | 142,509 |
