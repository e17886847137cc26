# Bug 543: a handler that destroyed itself, called and then sent lost the send

Found by an independent tester, as a gap in the fix of [bug 523](523-removal-cuts-a-handler-in-half.md). `world.destroy(); world.call(a, "add", -1); world.send(b, "add", 1)` debited `a`, ended with `not_found`, and never credited `b`.
So it was with a write in place of the call, or a spawn in place of the send. 62b93f0 loses the send too.

**Cause.** The refusal of bug 523 asked what lay ahead for rivals, which is waits and uses of the object. A send or a spawn is neither.

**Fix.** The search of the code ahead notes sends and spawns, and a turn that destroys and then waits is refused with `invalid` if one lies ahead. Claims and `check` ignore that note.
Emits, timers and watches do not count, since they end with the object in any case. A sleep or a lock is such a wait too, if a write, call, send or spawn lies ahead.
A handler inside `world.all` is not refused, nor is one on the whitelist whose script is too large for the search. Since the second fix of bug 523 those go on, and make their sends.

**Test.** Four cases in `crates/cli/tests/bugs/destroy-and-go-on.test.luau` failed before the fix. Two more hold that a send before the last call, and an emit after it, are still allowed.

**Cost.** Such a handler now has no effect where it made its one call, even if its send is in a branch that it would not have taken.
Since the fix of bug 523, that also holds for one call in a loop, such as a keyed retry, because the search cannot count rounds. `CHANGELOG.md` has the upgrade step. No format changed.

**Independent review.** On real processes the first cases cut 0 of 30 handlers. 13 further shapes were refused with no effect, among them sends in helpers, `pcall` and a metamethod, and 9 right ones were still allowed.
A send was still lost if the wait before it was a sleep, a lock or a `world.all`, as on 62b93f0. Each now has a case in the test.
