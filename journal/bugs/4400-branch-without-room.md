# Bug 4400: a branch of `world.all` with no room ended its handler half-way

**Fixed.** Found by a tester who checked a record of paid orders in a full shard. It ended 7 of 302.

**How it showed.** A purchase made two calls side by side, and one target had no room. The buyer paid and got nothing, at once. The same calls one after the other waited and finished.

**Cause.** Only a handler that had *already* had an effect waited for room. But `world.all` keeps a branch's error until the other branches have had theirs.

| The refusal came | Fix |
|---|---|
| In the turn that was about to have the first effect | That turn is undone, and the handler gets the refusal with nothing done |
| Before another branch's receipt | An open letter counts as an effect, so the call is made again. If all are refused, the handler still ends with nothing done. |

**Tests.** `a_first_turn_is_refused_whole_if_one_of_its_branches_finds_no_room` and the next, in `stories/room.rs`.

**Cost.** In the first case, a `pcall` around the whole `world.all` does not get the error. One inside the branch does.
