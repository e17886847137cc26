# Bug 6201: a restored handler's spawn skipped its `_upgrade`

**Fixed.**

**How it showed.** A handler of version 1 slept through a `set-script` and a deploy of version 2. After a restore it spawned its own script in the old shape, and the object was never upgraded.

**Cause.** No object in the restored shard had that script, so the shard had not looked it up. A spawn of an unknown script plans an `_init`, and a start that finds none gives the object the script's present `state_version`. The same held for a handler whose object was gone.

**Fix.** The mark of [6200](6200-a-spawn-stays-on-a-deleted-script.md) also says that a spawn is of its spawner's own script, and whether that had an `_init`. The start then does what the spawn would have done with the script at hand.

**What is left.** A second backup does not have this mark. It would have to be taken between that spawn and the end of its lookup.

**Test.** The last in `crates/sim/tests/stories/unbound_spawns.rs`.
