# Bug 2203: two creators' copies of one script swapped their rules for tables

**Fixed.**

A tester of the operator's tools found it. One creator had deployed a script before the upgrade, and another the same text after it. After a restart, one's objects ran under the other's rule.

**Cause.** The fix of [1208](1208-an-old-name-hides-changes.md) marked the bytecode and left the hash alone, and a shard keeps one script for each hash.

**Fix.** The mark changes the hash. A deploy of the text that is current still changes nothing.

**Cost.** The same text has another hash after the upgrade than before.

The test is `two_creators_copies_of_a_script_keep_their_own_rules_for_tables`, in `crates/sim/tests/stories/script_changes.rs`.
