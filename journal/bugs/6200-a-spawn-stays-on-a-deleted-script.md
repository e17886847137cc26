# Bug 6200: a spawn stayed on its creator's deleted script

**Fixed.** It is what the fix of [1215](1215-a-deleted-script-hides-the-operators.md) had left.

**How it showed.** The operator had a `door`, and a creator had deleted its own. Of 240 doors that the creator then spawned in busy regions, 6 to 15 answered every event with "there is no script door".

**Cause.** A shard that has yet to look a script up cannot know that it is deleted. It kept such spawns in a set in the owner's memory, and moved those that were parked behind the lookup. A start that was still in the queue was missed, and a failover, a split or a backup lost the set.

**Fix.** The set is gone. The spawn marks its `_init` timer, which is logged, and the start decides when it runs. A backup gives such an object the later kind, `door+`, which means the same. No format changes, since 0.3.0 ignores that timer's argument.

**Another way.** With no mark, every object that has never started could move to the operator's script. But one whose `_init` had failed for days would then give its state to code that does not know it.

**Tests.** `crates/sim/tests/stories/unbound_spawns.rs`. Those with a failover, a split and a backup fail without the fix. The race with a queued start showed only on real processes.
