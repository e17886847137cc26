# Bug 1212: `set-script` opened an object without its `_init`

**Fixed.**

A tester of a studio's work found two ways. An auction whose `_init` had failed was given a mended script, took bids and never closed. And a window with no data skipped `_init` because a player's offer stood there.

**Cause.** `change_script` knew only of an `_init` that had saved a turn, and counted the hidden store of offers as data.

**Fix.** An `_init` that is still owed passes to the new script, and only the script's own stores count. Neither costs anything.

The tests are the two that call `gets_ready_on_another_script`, in `crates/sim/tests/stories/script_changes.rs`.
