# Bug 29: a watch's handler ran again on the same version after a failover

A judge paid a race's winner at each change. One change and one crash paid three times: once for each owner.

**Cause.** The last version that a watch had been given was only in its owner's memory.

**Fix.** What a run was told is logged in the entry of its first effect (`Effect::Told`, `owner/watches.rs`). A run with no effect logs nothing,
and may still be repeated. Two relatives went with it:

- `_watch_lost` is not told again that an object is gone.
- The end of an outage repeats no view for a script that has no `_watch_lost`. One that has it still gets the view, as its only sign that the watch has resumed.

A restore gives every object a new version, so each watch runs once more with the same state. The first fix skipped that view, by a hash of the state
and items. An independent check then found watchers that never had the newest version, so that their `if_version` failed for good. It was taken out.

**Tests.** `crates/cli/tests/bugs/watches-through-failovers.test.luau`, and the last story of `crates/sim/tests/stories/repeats.rs`.

**Cost.** A few bytes and two ids of log for each run with an effect. Snapshots have a new table, and a backup's watches a new field.
Earlier releases kept none of this, so each watch runs once more after the upgrade, as it did at any restart.

**Independent review.** 336 runs of 12 styles of handler, each with two crashes, paid once for each version.
