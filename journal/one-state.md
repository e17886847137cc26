# A handler has one state

## The problem

What a handler waited for had to be inferred. A foreseen purchase was a handler with no frame and no notes. A shelved one had no waits, no draft and no frame.
Its terms, such as its deadline and its stay, lay in fields of their own, and two functions copied them to the log and back. Eight bugs were failovers or restores that got a term wrong.
And every event built all of this, though most end in their first turn.

## What was built

| Part | Is | Replaces |
|---|---|---|
| `Turn` | What a turn runs on. It lives on the stack, and has the `Start`, notes and `Progress` that the log keeps. | The handler that every event built |
| `Handler` | A `Turn` that has met something, with its frame, its lane, its alarm and its charges | |
| `Blocked` | One of eight states, three of which hold the turn's actions | `paused`, `is_ahead`, `obstacle`, `preempted`, `is_pausing`, `has_ended`, and two inferences |
| `Logged` | Nothing, or how many bytes of notes the log has | A flag beside a count |
| `Terms`, in `Progress` | The stay, the deadline, the patience and the rest | `standing_of`, and its reverse in `adopt_handler` |

Sleeps that were had before a restart, and viewed spawns, moved into `Progress` too. Only the newest layout of a `Progress` is written now, and all the earlier ones are still read.

Three stored fields are still gathered when a turn is logged: whether its key is freed on failure, its delivery, and its refused calls' places. Other tables own those.
They are one struct, `Ties`, which both directions take apart with no `..`.

## Options

| Option | Why or why not |
|---|---|
| Separate types for a draft and a durable handler | Not built. A durable handler's later turn also pauses, is undone and waits at the gate, so nearly every function would need both types. Whether the log has a handler is independent of what blocks it. |
| A second, shorter copy of a turn's end for plain events | Not built. It would have to agree with the first for good. |
| **One `Turn`, and the same functions to record it** | A plain turn skips only `judge`, and the parts of a handler's end that free what it has never had. A turn that meets something becomes a `Handler` as it stands. |

The budget's three ambient flags are as they were. Passing the payer as an argument is still to do.

## What it gains

The split was checked by digests: seeds 1 to 60 each gave the same digest before and after. That needs the same kind of build on both sides. A debug build and a quick one differ, since they report other costs of work.

| `world`, in a quick build | Instructions for a request |
|---|---|
| Before | 22,695 |
| With the types split, and no `Handler` for a plain event | 22,421 |
| With [tails](cheap-waits.md) | 22,307 |
| With the turn left where it is built, and fewer empty lists when an answer is logged | 21,659 |

The estimate had been 1,500 for the split alone. The first version gained a fifth of that, because it moved the turn by value through three functions, and copied it each time.
`start` now takes an `Option<Turn>`, and empties it only for a handler that waits.

Seeds take about 130 plain turns each.

## Planted mistakes

| Mistake | Seed | Found by |
|---|---|---|
| A turn counts as plain although its object has waiting handlers | 87 | The checker `timers`: a timer passed an earlier one. Four files of Luau cases about crowds did not find it. |
| A turn that is undone for its lane is not marked so | One of the first 100 | The new invariant that a handler has what its state needs |
