# Bug 6207: a read of a spawn kept the changes of a turn that then failed

**Fixed,** for spawns with no `_init`.

**How it showed.** A nest took an egg, spawned a chick, read it and raised an error. The egg was gone.

**Cause.** A spawn exists only once its turn has ended, so a read of it ended the turn ([35](35-trade-misses-own-spawn.md), [505](505-spawned-view-has-version-0.md)).

**Fix.** The turn answers that read itself, with the state that it gave and no items. The version is the shard's revision, so none goes back. A write that ends the same turn with that `if_version` gets the spawn's real version in its place. Those two points are what bug 505's made-up view lacked.

**What is left.** A view shows what the spawn's `_init` has done, if the shard has its script. That is another handler, which no error could undo, so this read still ends the turn. So does a `read_all` that mixes spawns with other objects, and any read after a trade.

**Cost.** That version is not the one that the object gets, which caused [bug 7300](7300-a-spawns-view-fails-a-later-write.md).

**Tests.** The last three in `crates/cli/tests/bugs/uses-of-a-fresh-spawn.test.luau`. Two are marked, and show what is left.
