# Bug 11506: a large script no longer deployed

**Fixed.** A tester of the fixes found it. The fix of [11306](11306-a-deploy-accepted-an-edit-that-must-fail.md) caused it, so no release has it.

**How it showed.** A right script of 44 KB and 600 handlers, which 0.4.0 deploys in 2 s, got `limit` or `timeout`.

**Cause.** The search for edits that must fail walks each handler twice more, which made the check three times as slow.

**Fix.** That search begins no further handler after a million steps for the whole script, where that one took 27 million. One walk for all the checks would be better, but they differ in what ends a turn.

**Cost.** In a script that large, such an edit in a later handler is not refused, and raises `conflict` when it runs, as in 0.4.0.

**Test.** `the_search_for_failing_edits_does_not_grow_with_a_large_script` in `crates/script/src/gaps/mod.rs`.
