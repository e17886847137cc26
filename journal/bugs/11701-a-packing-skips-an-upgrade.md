# Bug 11701: packing and placing skipped an `_upgrade`

**Fixed.** A tester saw it on real processes. 5,000 grams became 5,000 kilograms.

**Cause.** The item kept `saved` without its `state_version`, and a new object gets the newest.

**Fix.** From format 10 the item has `saved_version`. A thing that is placed at another version than its script's runs `_upgrade` and then `_init`, or answers `conflict` if it is the newer. [The design](../removals.md) has the other options.

**Test.** `what_an_item_has_saved_is_upgraded_once_and_before_init`, `a_placed_item_whose_upgrade_fails_runs_init_once_that_is_mended` and `old_code_never_runs_on_what_newer_code_has_saved`, in `stories/packings.rs`.

**Cost.** An item with `saved` gets a new name at its first packing, even if `saved` is the same. Nothing says which version an item of 0.4.0 has, so it counts as the newest, as before.
