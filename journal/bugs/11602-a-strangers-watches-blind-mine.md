# Bug 11602: a creator's excess of watches blinded another's only watch

**Fixed.** A tester showed it on real processes of 0.4.0 and 0.3.0. It also ended a working watch of the operator's.

**Cause.** All watchers of one target share a replica, which was charged to whoever came first. When she was past her part, all of them lost it.

**Fix.** The charge goes to the watcher who wants least room beside it, and to no one if the operator watches. That is decided again before a target is crowded out, when a watcher joins one that is, and when its payer leaves.

**Test.** `a_creators_excess_neither_blinds_nor_ends_anothers_watch_of_the_same_object` in `stories/budget.rs`.
