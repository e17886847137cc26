# Bug 523: three kinds of removal ended a handler between its debit and its credit

**Fixed.** A destroyed object is [kept for its holders](../removals-and-starts.md), and a delete stands in line. A sleep after a destroy, and a forced delete, still end a handler, with `had_effect`.

The rest of this page is of 7cc21189. Found by an independent tester. With no fault, a cheque debited one purse, its object was removed, and the other purse was never credited. That is the harm of [bug 20](20-destroy-cuts-handler-short.md).

**Cause.** A handler ends when its object is gone, and only a rival of the same code waited for it.

| The object was removed by | Fix |
|---|---|
| A rival's `world.destroy`, in code that a deploy had just brought. The old code could not destroy, so its handler held no claim. | `world.destroy` gives a claim on the object's existence to each handler that is half done and has none, and then waits as usual |
| A client's delete | It waits while a handler is half done: for a second at most, for half of its own time, and for 25 ms once its client has sent more (`owner/removals.rs`). It then gets `conflict`. A delete a minute later ends the handlers, since that is how a creator stops an object that runs away ([bug 575](575-busy-object-is-never-deleted.md)). |
| The handler's own `world.destroy`, before its two calls | A turn that destroys and then waits raises `invalid` and is undone, if its handler has had no effect and its code shows work left. One last call or write still works. |
| The same after an effect, or inside `world.all` | It goes on without its object, if its code ahead does not use that and no object has the id (`load_orphan`). It may read, write, call, send and spawn. |

The first fix let a delete through after its wait, and ended every handler that had destroyed its object after an effect. The second brought the refusal and the last row.

## What is left

A handler that has destroyed its object after an effect still ends at its next wait in four cases. No fix is left to try for the first three.

| It then | Why it cannot go on |
|---|---|
| May use its state, stores or items | They are gone. Putting the destroy off would keep them, but rivals could then cash a spent cheque at its next sleep, or items could arrive and keep it alive. |
| Sleeps or locks | A sleep ends with its object, as the manual says. Otherwise nothing could stop it for years. |
| Finds its id taken | Its letters would speak for another's object. |
| Is in a backup | A backup keeps handlers with their objects, so a restored world lacks it. `stories/removals.rs` marks that. A restore that takes handlers with no object is left to try. |

A delete that is repeated after that minute still cuts what is half done, and `stories/removals.rs` marks that. Holding back the object's new handlers meanwhile would spare the short ones. That is left to try.

In the simulator, 13 shapes of going on were run from nine kinds of start, with crashes and a deploy. All 432 runs without a sleeping branch ended whole. The 36 with one were cut.

Refusing the destroy would end it half-way too. Refusing its first effect would refuse every handler that has such a destroy in a branch that it does not take.

**Tests.** `crates/cli/tests/bugs/destroy-and-go-on.test.luau`, which marks the first two cases, and `stories/removals.rs`. The cases of going on failed before the second fix, and the first four stories fail with the delete's wait and refusal undone.

**Cost.** A delete of a busy object takes up to a second, and is refused for a minute if its handlers keep overlapping. A callee that sits out an outage can be deleted only after a minute. A failover begins that minute anew.
A handler that has destroyed its object cannot be stopped, but ends within its 1,024 waits. No format changed.
A handler with no effect that destroys, calls and then uses `self` or code that the search cannot follow raises `invalid`. It used to make that one call, and then raise `not_found`.

**Independent review of the first fix.** On real processes, the first case left none of 15 cheques half done. Neither did 160 deletes against eight shapes of handler, or 120 destroys by a rival against ten: in the same code, after a deploy, and with a failover.
A `world.lock` between two calls lets either in, even if the lock is free. Two gaps were found. A delete that has waited for a trade's verdict does not then wait for the handler, which cut 24 of 60.
And a handler that destroys, calls and then only sends or spawns is not refused, and loses that step, 10 times of 10. One call in a loop after a destroy, such as a keyed retry, now raises `invalid`, where 62b93f0 made the call.
Those gaps are bugs [541](541-delete-after-a-verdict-skips-its-wait.md) and [543](543-destroy-first-loses-a-send.md).

**Independent review of the second fix.** On real processes, 39 shapes of handler went on after their own destroy: with no fault, a failover, a restart of all nodes, a deploy, and an id that was taken and freed again. In each run 38 finished once, and the one that destroys again ended.
A restore left all 39 half done, which confirms the last row of the table. A handler that runs away was deleted after 62 s.
One timer that sets itself again and then calls is enough for handlers to overlap: 37 deletes in 75 s were refused, each with the advice to wait a minute. Another script freed the object.

**A further independent review of the second fix.** On real processes, ten runs sent 84,414 requests to random handlers that lock, call, trade and destroy, beside deletes, new objects under the same ids and upgrades. Six runs had kills or pauses, and two had full memory budgets.
No node panicked, no marked step ran twice, and all 4,433 confirmed events were whole. So were 60 handlers that went on while nodes joined, and 12 through deploys, a deleted script and a restart.
Of 71 shapes that use what they kept of their object, each saw the true value or ended, also with a failover. One cost is new: a rival that waits for the lock of such a handler waits until that ends, and so got `timeout` in place of `not_found`, 10 times of 10.
