# Circles: knocks and tracers

## The problem

Two purses pay each other at once. Each holds [its gate](gate.md) while it calls the other, so each call waits for the other's caller. Once both payments stand,
no order of whole handlers serves both. 7cc21189 let a caller with nothing left to do be seen half done, and otherwise stood still until a timeout (bugs 140, 173, 422 and 582).

## Options

| The caller | 7cc21189 | A plain gate | Private changes | Passing and sharing | Those and private changes | Those and a knock |
|---|---|---|---|---|---|---|
| Pays, then writes or calls, and may emit | Served | Fails | Served | Served | Served | Served |
| Pays, calls and counts | Fails | Fails | Served | Served | Served | Served |
| Pays, and calls one that writes or calls back | Served | Fails | Served | Fails | Served | Served |
| Counts, and calls one that only writes | Served | Fails | Served | Fails | Served | Served |
| Pays, and calls its peer twice | Served | Fails | Served | Fails | Served | Served |
| Pays, calls and emits, and the callee emits | Served | Fails | Served | Fails | Fails | Served |
| Pays, calls and returns its balance | Fails | Fails | Served | Fails | Fails | Served |

The last column is `crates/cli/tests/bugs/circles.test.luau`, in rings of two and three. The others are from the trials, which were not run again.

*Private changes* keep a first turn out of the state until its call is answered, so the caller can start again. They cost no round trip. But a callee's view
can miss what its caller did, every reader of the state must know of them, and they were never modelled. *The knock* undoes the turn, takes the gate, and asks the
target whether it would admit the letter. It changes nothing that anyone sees, and it serves every row, so it was chosen.

Its price is a round trip and a second run for a first turn that has an effect and holds. In the simulator, with both purses slowed by 20 ms, a lone payment went from 24 ms to 44.
A handler that has only read pays nothing, since it can start again if its letter is refused. Nor does plain code.

## Tracers

The trial sent tracers as logged letters, which cost a commit at each hop. These are bare messages, and an object at which a letter waits keeps sending them, 2 to 160 ms apart.
So no loss, failover or split needs a rule. A tracer follows one wait of each handler, the oldest: if a younger one is in a circle, it will be the oldest in time.

The design has the newest give way among equals. Only knocks carry a time, so among letters a hash decides.

## What the building changed

The first three went into the model first. It then found no counter-example in 7,776 drawn scenarios, with 9.5 million states.

| Change | Why |
|---|---|
| The first turn after a sleep knocks too | "Sleep, pay, call" got `conflict`. |
| A holder may declare its last call to a leaf | "Pay, write to a ledger, call the peer" got `conflict`, and 7cc21189 served it. |
| A knock can be waived | A calls B, whose handler knocks at C, while C calls A. No one waits for B's gate, so its letting go frees no one, but its letter may pass. |
| A tracer lends a waiting call's causes to the start that it waits for | A parent calls its new child, whose `_init` calls the parent. |
| The circle's letter goes first, and the holder that let go comes next | See below. |

## Wrong guesses

- **A holder that had let go waited for its old knock.** That answer came when it had no gate, and by then a younger handler had taken it. With two purses kept busy, the 99th percentile
  was 624 ms and one payment took 3,338. With the holder next in line, the worst was within 3% of that percentile. The model has no line, so it could not show this.
- **We expected the knocking callee above to let go and knock again for ever.** The model showed a `conflict` instead, and the planned rule against that was dropped.
- **A holder guessed that its callee was a leaf**, as a reader does. It cannot start again, so a wrong guess raised `conflict`. A race of gifts through a crash found it.
- **A knock's answer went to the owner of the caller's shard, as the target's node knew it.** A node that had missed the news of a takeover answered the wrong one for good.
  A seed found it, and the answer now goes back to the node that asked.

## Results

`workloads/circles` on five nodes, which shared four cores of a busy machine. Each is one run of 10 or 12 s. This is a dev build and 7cc21189 a release build, so compare only the errors.

| Objects, rate and round trip | Fault | 7cc21189 | Now |
|---|---|---|---|
| 600 at 100 a second, 40 ms | None | 20 `conflict` | No error |
| The same | A node killed | Not run | No error |
| 120 at 600 a second, 0 ms | A node killed, or paused for 3 s | Not run | No error |
| 60 at 600 a second, 0 ms | None | 154 `conflict`, 2,317 `overloaded`, 192 `timeout` | 53 `overloaded`, 4 `timeout` |

The last row gives each pair of purses 30 payments a second, which is more than it can take one at a time there. Under contention a payment also waits for about two rounds of a tracer.

## What remains

If every handler in a circle has already waited while it held its object, one call raises `conflict` and has done nothing. A free lock and `world.all` count as such waits.
7cc21189 served some of these by showing a caller half done. A circle made only of locks or starts sends no tracer, and ends by a timeout.
