# Bug 29: a watch's handler ran again on the same version after a failover

A judge paid a race's winner at each change. One change and one crash paid three times: once for each owner.

**Cause.** The last version that a watch had been given was only in its owner's memory.

**Fix.** What a run was told is logged in the entry of its first effect (`Effect::Told`, `owner/watches.rs`). A run with no effect logs nothing,
and may still be repeated. Three relatives went with it:

- `_watch_lost` is not told again that an object is gone.
- The end of an outage repeats no view for a script that has no `_watch_lost`. One that has it still gets the view, as its only sign that the watch has resumed.
- A restore gives every object a new version. So a backup holds a hash of the state and items that each watch last saw, and a restored watch
  skips a first view with that hash. A change of only a store, which no run had seen at the backup, gives no run.

**Tests.** `crates/cli/tests/bugs/watches-through-failovers.test.luau`, and the last story of `crates/sim/tests/stories/repeats.rs`.

**Cost.** About 25 bytes and two ids of log for each run with an effect, and a hash of each view. Snapshots have a new table, and a backup's watches a new field.
Earlier releases kept none of this, so each watch runs once more after the upgrade, as it did at any restart.
