# Bug 505: a view of an object that the turn had spawned had version 0

Found by an independent tester.

**How it showed.** A script read an object at version 9. That was deleted, and the script spawned it again and read it: version 0. A write with that `if_version` raised `conflict` with no rival.

**Cause.** A spawn is done when its turn ends, so the read made a view up.

**Fix.** The read ends the turn, as a count or a `read_all` of such an object does since [bug 35](35-trade-misses-own-spawn.md). The made-up view is gone.
Giving it the shard's revision would have kept versions from going back, but `if_version` would still never have matched.

**Test.** The last in `crates/cli/tests/bugs/uses-of-a-fresh-spawn.test.luau`.

**Cost.** The spawn is then an effect, which a later error does not undo, and tables that were kept from before the read are frozen.

**Independent review.** The first case passed. 2,904 handlers read the object that they had just spawned, in four runs on five real nodes with 56 kills and pauses in all. None failed, and no view had version 0.
