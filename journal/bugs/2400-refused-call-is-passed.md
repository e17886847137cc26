# Bug 2400: a refused call is given up if a later letter lands first

**Fixed.** Found by a review of [bug 1416](1416-refused-calls-of-a-crowd.md).

**How it shows.** A paid handler's large write or call is refused for lack of room. A small letter from the same object to the same target is already on its way, and lands. The handler ends half-way, and is listed. Letters that are written once the refusal has come wait behind it.

**Cause.** Making the call again could overwrite the newer data.

**The fix.** A write or call is marked *patient* if its handler has had an effect and no `pcall` would catch its error. The receiver does not refuse such a letter for room, but parks it in its sender's lane and tries it again (`callers/patience.rs`). So nothing passes it.
The same holds for a key, a full line, or a start that has no room.

| Other ways | Why not |
|---|---|
| Refuse all that follows a refusal | Sends cannot be refused without losing their order |
| One letter at a time on each way | It would end plain handlers' calls side by side |

A call with a short timeout is kept too. Word of that goes within 40 ms, and from then on the call has the default timeout. So is a call under a key by a callee with no effect, whose own callee may have drawn a random number and so cannot be called again.

**The later cases.** The first rule listed the effects that make a letter patient, and each gap in that list ended a handler. Now a letter is patient unless it is the only effect that its handler can have had.

| Case | Fix |
|---|---|
| A `timeout_ms` of 100 or less | A patient call has at least 150 ms, so that word of its wait can come |
| It was posted beside another branch of `world.all` | Any open branch counts as an effect ([bug 4400](4400-branch-without-room.md)) |
| The only effect is a cancel, a watch, a sensor or an emit for an avatar | The turn's records say whether that has changed anything |
| A start's callee has had no effect | Its call is kept if the callee of that has drawn |
| A start's callee calls under a key; a call is 16 deep | One byte could not say those. Such a sender now has a longer form. |
| A restore during the wait, in a chain that has drawn | A restore guessed each letter's patience. A backup now has it, after the end of the frame that 0.3.0 reads. |
| A failover of a callee in such a chain | Its patience is logged |
| Orders that share locks timed out | Word of a wait aged by 270 ms at each step, and was hastened only for deep calls. Locks join shallow calls into long chains, and the seventh timed out. Word is now hastened by its age. |

Random orders with shared locks did not show the last case in 30 runs. It was found by reading, and a chain of 16 locks shows it.

**What is left.** The sender still makes a refused call again after ten minutes in others' way, since the letter may be in the way of the one that would make room. The longer form and a callee's logged patience begin with `upgrade finish`.

**Tests.** In `stories/room.rs`: `a_paid_handler_finishes_though_a_later_write_was_on_its_way_when_its_own_was_refused` and the next three, `a_paid_call_waits_for_a_callee_that_has_drawn…`, and the five from `a_starts_callee_that_calls_under_a_key…` on.

**Cost.** Three bytes in a letter of the longer form, and two in each logged turn of a patient letter's callee. A small write that was on its way now waits too. A silence of the target's server for longer than the call's timeout ends the wait with `timeout`.
