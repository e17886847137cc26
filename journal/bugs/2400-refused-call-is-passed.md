# Bug 2400: a refused call is given up if a later letter lands first

**Partly fixed.** Found by a review of [bug 1416](1416-refused-calls-of-a-crowd.md).

**How it shows.** A paid handler's large write or call is refused for lack of room. A small letter from the same object to the same target is already on its way, and lands. The handler ends half-way, and is listed. Letters that are written once the refusal has come wait behind it.

**Cause.** Making the call again could overwrite the newer data.

**The fix.** A write or call is marked *patient* if its handler has had an effect and no `pcall` would catch its error. The receiver does not refuse such a letter for room, but parks it in its sender's lane and tries it again (`callers/patience.rs`). So nothing passes it.
The same holds for a key, a full line, or a start that has no room.

| Other ways | Why not |
|---|---|
| Refuse all that follows a refusal | Sends cannot be refused without losing their order |
| One letter at a time on each way | It would end plain handlers' calls side by side |

A call with a short timeout is kept too. Word of that goes within 40 ms, and from then on the call has the default timeout. So is a call under a key by a callee with no effect, whose own callee may have drawn a random number and so cannot be called again.

**What is left.** The sender still makes a refused call again in these cases. Only then can a later letter pass, or a draw end the handler.

| Case | Why it is not kept |
|---|---|
| A `timeout_ms` of 100 or less | Word might come too late. The call would then raise `timeout` and land later, which is worse than a refusal that did nothing. |
| Before `upgrade finish` | An owner of 0.2.0 cannot keep letters |
| A start's callee calls under a key | A letter cannot say both that it is patient and that its key should keep no failure |
| It was posted before the handler's first effect, by a branch of `world.all` | A handler with no effect should be refused, and not wait |
| Its handler's only effect is a cancel, a watch, a sensor or an emit for an avatar, in the same turn | Those may change nothing, and keeping their calls [failed](5402-a-destroyed-objects-last-call.md) |
| A start's callee has had no effect | The start may want to catch the refusal ([bug 5403](5403-starts-did-not-wait.md)) |
| A restore during the wait, in a chain that has drawn | A tester showed it, and 0.2.0 does the same. It was not traced, and has no marked test. |
| After ten minutes in others' way | It may be in the way of the letter that would make room |

**Tests.** `a_paid_handler_finishes_though_a_later_write_was_on_its_way_when_its_own_was_refused` and the next three in `stories/room.rs`, of which the first has a marked assertion; `a_paid_call_waits_for_a_callee_that_has_drawn…`. The story before them expected the half-way end, and now does so of a write with a timeout of 100 ms.

**Cost.** No bytes in a letter, and two in each logged turn of its callee. A small write that was on its way now waits too. A silence of the target's server for longer than the call's timeout ends the wait with `timeout`.

**A case that was not traced.** In a tester's random orders with shared locks in full shards, one or two of 240 handlers ended half-way with `timeout`, in three runs of five. They are listed. 05d7647b has it too, and no test is marked.
