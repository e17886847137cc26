# Bug 4300: objects that were made after a script's delete were overlooked

**Fixed.** A tester of [bug 1215](1215-a-deleted-script-hides-the-operators.md)'s fix found the first row on real processes, and a review of every use of a kind's name found the others.

**Cause.** That fix gives such objects a second kind, `door+`. It has no code until a lookup has found some, and its name is not its script's.

| Where | What happened | Fix |
|---|---|---|
| A deploy | A spawn that had found no script waited out its pause, of up to a minute, before its `_init` ran. So did one whose script had never been deployed. | The deploy hurries the starts of kinds with no code too |
| A restore | A handler got the kind of its script's name. A stalled start then never took the operator's mended code. | It gets its object's kind, if that has the same script |
| A member that stands in | It took the creator's deletion for a later deploy, and did not say that a callee was a leaf | It passes over the deletion, as the owner does |
| A spawn | Its second kind was not checked against the creator's names of scripts | The check and the spawn get the name from one place |
| A takeover | A kind with no code took the first replica at hand, which could be the operator's script though the creator had one | Only a lookup gives a kind its first code |

Binding such a kind straight from a deploy's replica would have been shorter, and would have had the last row's fault.

**Cost.** None.

**Tests.** `a_spawn_that_has_no_script_starts_as_soon_as_one_is_deployed` and the next two, in `crates/sim/tests/stories/script_changes.rs`. The last two rows were found by reading, and have none.
