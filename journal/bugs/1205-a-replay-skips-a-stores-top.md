# Bug 1205: a replay skipped the note of a store's top

**Fixed.**

A tester of handlers found it. A handler read a store's `count` and `top`, waited while the count changed, set an unread key and waited again. After a kill it "took another path", and its buyer got nothing.

**Cause.** `overwrites_unseen` asks for the count and then the top. For the sake of an earlier release's refusals, every replay returned after the count.

**Fix.** It returns only if a refusal is the next note. That costs nothing.

The test is `a_set_after_a_count_and_a_top_replays`, in `crates/script/tests/engine/guard.rs`.
