# Bug 11756: a placed item's `_upgrade` is skipped if it fails at once

**Open.** It was found by reading. New code then runs on the old `saved`, as it always did in 0.4.0.

**Cause.** A faulty `_upgrade` looks the same as one that needs a field which only `_init` sets (bug 11754).

**What a fix needs.** Scripts would have to say which they are. Until then, have `_upgrade` touch only `saved` when `event.args.placed` is set, and test it on an old item.

**Test.** `a_placed_item_whose_upgrade_fails_runs_init_once_that_is_mended`, in `stories/packings.rs`, has the mark.
