# Bug 4400: a branch of `world.all` with no room ended its handler half-way

**Partly fixed.** Found by a tester who checked a record of paid orders in a full shard. It ended 7 of 302.

**How it showed.** A purchase made two calls side by side, and one target had no room. The buyer paid and got nothing, at once. The same calls one after the other waited and finished.

**Cause.** Only a handler that had *already* had an effect waited for room. But `world.all` keeps a branch's error until the other branches have had theirs.

| The refusal came | Fix |
|---|---|
| In the turn that was about to have the first effect | Unless a `pcall` will catch it, that turn is undone, and the handler gets the refusal with nothing done |
| Before another branch's receipt | An open letter counts as an effect, so the call is made again. If all are refused, the handler still ends with nothing done. |

**Failed try.** The first fix asked only whether some call had been refused and some branch had failed. A tester found that it skipped a `pcall` around the `world.all`, and hid a branch's own error.

**What is left.** The same tester showed three more shapes: the other branch is a trade with no verdict yet, it sleeps before its call, or both calls have one target and the later passes.
The first two need a refusal to wait for branches that may have no effect at all, and the third is [bug 2400](2400-refused-call-is-passed.md). None was tried.

**Tests.** `a_first_turn_is_refused_whole…` and the three `a_branchs_…` in `stories/room.rs`. The one with a sleep is marked.
