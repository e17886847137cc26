# Bug 523: three kinds of removal ended a handler between its debit and its credit

**Partly fixed.** Found by an independent tester. With no fault, a cheque debited one purse, its object was removed, and the other purse was never credited. That is the harm of [bug 20](bug-20-destroy-cuts-handler-short.md).

**Cause.** A handler ends when its object is gone, and only a rival of the same code waited for it.

| The object was removed by | Fix |
|---|---|
| A rival's `world.destroy`, in code that a deploy had just brought. The old code could not destroy, so its handler held no claim. | `world.destroy` gives a claim on the object's existence to each handler that is half done and has none, and then waits as usual |
| A client's delete | It waits while a handler is half done: for a second at most, for half of its own time, and for 25 ms once its client has sent more (`owner/removals.rs`) |
| The handler's own `world.destroy`, before its two calls | A turn that destroys and then waits raises `invalid` and is undone, if its handler has had no effect and its code shows work left. One last call or write still works. |

## What is left

A delete still cuts a handler that outlasts its wait, or the last of a stream of handlers that overlap. It must end at some time, since it is how a creator stops a handler that never does.
A handler that has had an effect before its own destroy is not refused, since that would end it half done too. Nor is one inside `world.all`, whose branches may all have made their last calls.

Two wider fixes were weighed and not built:

- Putting off the handler's own destroy until it ends. Items could arrive meanwhile, and would then be lost or keep a spent cheque alive.
- Letting a handler go on without its object. Its `self.state` is gone by then, so that serves only code which reads no more of it, and its letters would carry an id that may have a new owner.

**Tests.** `crates/cli/tests/bugs/523-removals.test.luau`, of which ten cases failed before the fix, and `stories/removals.rs`. Each marks one case of what is left.

**Cost.** A delete of a busy object takes up to a second. A handler that destroys, calls and then uses `self` or code that the search cannot follow now raises `invalid` with no effect. It used to make that one call, and then raise `not_found`.

**Independent review.** On real processes, the first case left none of 15 cheques half done. Neither did 160 deletes against eight shapes of handler, or 120 destroys by a rival against ten: in the same code, after a deploy, and with a failover.
A `world.lock` between two calls lets either in, even if the lock is free. Two gaps were found. A delete that has waited for a trade's verdict does not then wait for the handler, which cut 24 of 60.
And a handler that destroys, calls and then only sends or spawns is not refused, and loses that step, 10 times of 10. One call in a loop after a destroy, such as a keyed retry, now raises `invalid`, where 62b93f0 made the call.
Those gaps are bugs [541](bug-541-delete-after-a-verdict-skips-its-wait.md) and [543](bug-543-destroy-first-loses-a-send.md).
