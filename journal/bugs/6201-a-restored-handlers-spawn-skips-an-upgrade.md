# Bug 6201: a restored handler's spawn skipped its `_upgrade`

**Fixed.**

**How it showed.** A handler of version 1 slept through a `set-script` and a deploy of version 2. After a restore it spawned its own script in the old shape, and the object was never upgraded.

**Cause.** No object in the restored shard had that script, so the shard had not looked it up. A spawn of an unknown script plans an `_init`, and a start that finds none gives the object the script's present `state_version`. The same held for a handler whose object was gone.

**Fix.** The mark of [6200](6200-a-spawn-stays-on-a-deleted-script.md) also says that a spawn is of its spawner's own script, and whether that had an `_init`. The start then does what the spawn would have done with the script at hand.

A second backup, taken between that spawn and the end of its lookup, at first lost the mark. It now has it as a timer with the start's empty name, which a restore gives back to the start. Version 0.3.0 would set that timer aside, so it is left out until the upgrade is finished.

**Test.** The last two in `crates/sim/tests/stories/unbound_spawns.rs`.
