# Bug 4400: a branch of `world.all` with no room ended its handler half-way

**Fixed.** Found by a tester who checked a record of paid orders in a full shard. It ended 7 of 302.

**How it showed.** A purchase made two calls side by side, and one target had no room. The buyer paid and got nothing, at once. The same calls one after the other waited and finished.

**Cause.** Only a handler that had *already* had an effect waited for room. But `world.all` keeps a branch's error until the other branches have had theirs.

| The refusal came | Fix |
|---|---|
| In the turn that was about to have the first effect | Unless a `pcall` will catch it, that turn is undone, and the handler gets the refusal with nothing done |
| Before another branch's receipt | An open letter counts as an effect, so the call is made again. If all are refused, the handler still ends with nothing done. |
| In a callee of a paid handler | With any other branch open, the target keeps the call, and later ones behind it |
| While other branches only sleep, read, or wait for a lock or a vote | As in the first row. The rule now asks whether anything stands, and not whether a letter has left. |

**Failed try.** The first fix asked only whether some call had been refused and some branch had failed. A tester found that it skipped a `pcall` around the `world.all`, and hid a branch's own error.

**The last case.** A handler with no effect and no paid caller made two calls to one target. The first was refused, and the second landed. Now the target keeps any call that has another branch beside it.
If all its calls lack room, such a handler waits and holds its object, where [bug 3402](3402-patient-letters-wait-too-widely.md) had it refused. That wait is better than a half-way end.

| Other ways | Why not |
|---|---|
| Make the first again, after the second | Of two writes to one field the earlier would win, and nothing would say so |
| Have the target refuse the second too | It would have to remember each refusal until the sender had heard it, also through a failover |

**Tests.** In `stories/room.rs`: `a_first_turn_is_refused_whole…`, the three `a_branchs_…`, and the two that end in `…before_another_has_its_effect`.

**Cost.** If a branch's call raises `overloaded` before anything stands, and no `pcall` would catch that, the other branches do not go on.
