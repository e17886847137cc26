# Bug 2602: commands took a mistyped name, or refused a right one

**Fixed.** A tester of the operator's tools found it on real processes. `feed --creator` printed nothing for a mistyped name, and `list big:5` listed all of `big`. `creator suspend` refused a creator who had only scripts.

**Cause.** Neither of the first two checked its name. The search of [bug 1601](1601-mistyped-suspension-succeeds.md) looked at no script.

**Fix.** `list` checks for a region. `feed` makes that search if it finds no entry at all, and the search includes scripts.

**Cost.** A connector cannot be started before its creator has a token, an object or a script.

**Tests.** `a_mistyped_feed_or_region_is_not_shown_as_empty_or_as_another` and `a_creator_who_has_only_a_script_can_be_suspended` in `crates/cli/tests/mistakes.rs`.
