# Bug 4301: a paid handler's call timed out in a line that moved

**Fixed,** from `upgrade finish` on. A tester who checked a record against the promises found both ways on real processes, with no fault. Buyers paid and got nothing.

| The call | Cause | Fix |
|---|---|---|
| Knocked at a target whose holder was rightly kept waiting | A knock uses its letter's time, but word that a line moves went only to letters. Nor did a knocker pass any on to its caller. | The target tells its knocks too (`KnockQueued`). That word and the knock's answer start the time anew, by the letter's own rule. |
| Had joined a running key, after a short first try or a restore | Word went only to the request that had begun the handler. Restored handlers also all looked alike, so their line never seemed to move. | Word goes to all who wait for the key, and a waiter is known by its key too |

**Not chosen:** to send the letter with no knock once the knock has waited long. That needs no new message. But a handler that could have let go in a circle would then get `conflict` after its effect.

**Cost.** One message for each waiting knock, four times a second while its line moves.

**Tests.** `crates/sim/tests/stories/moving_lines.rs`.
