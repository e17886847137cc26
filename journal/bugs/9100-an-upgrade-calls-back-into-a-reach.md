# Bug 9100: a callee's new `_upgrade` could not call back into a handler that had overlapped others

**Partly fixed.** It stays open where later handlers have run beside the caller. No release had it.

**How it showed.** A handler reads a field, makes a write, and then calls a pet. Between its first turn and that call, a deploy gives the pet an `_upgrade` that calls the handler's object and changes that field.
The handler's call raised `conflict` after its write. The `_upgrade` was tried again, and no update was lost.

**Cause.** The handler heard before the deploy that its callee was brief, so it kept only its [reach](../building-reaches.md). Its call set off the `_upgrade`, whose call back waited for the handler's premise.
Only a holder can be called back, so the tracers found a deadlock and refused that letter.

**Fix.** A tracer that follows such a call into a start and back again makes the caller a holder, with its past as its footprint (`hold_for_start`). From there all goes as in 0.3.0.
That needs the caller to be its object's only open handler, and no ended one to count as later. The tracer waits for others to end until the caller's letter is overdue.

**What remains.** A later handler that has already run has missed the call back's change, which belongs inside the earlier one. The product does not remember what ended handlers have used, so it assumes that of any that had to count as later.
One letter then gets `conflict`, having done nothing. The manual of 0.3.0 names that outcome for a handler that has waited and an `_upgrade` that call each other, but that version finished this case.

| Weighed | Why it was not built |
|---|---|
| The callee serves a brief letter with its old code | An event that was sent after the deploy's answer could get the old code's result, in silence. It also does nothing for an `_upgrade` that another event has begun. |
| The call back passes only its caller's premises | The guard against lost updates is off for a handler that has let go, and a call back could not wait |

**Test.** `upgrade-that-calls-a-reach.test.luau`, with a marked case for what remains.
If the new holder forgets its past, a write passes it, and that file has a case which fails.
