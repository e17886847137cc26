# Bug 1402: two legs of a trade could name one unique item

**Found by** a tester of trades.

**How it showed.** Such a trade could never succeed, but it was logged, and a backup that held it did not restore.

**Cause.** `Legs::new` checked the legs' totals only for large trades.

**The fix.** The owner refuses such a trade with `invalid`. The check is not in `Legs::new`, which also runs in replays: a handler that an earlier release left waiting for such a trade would have diverged from its notes.

**Tests.** "no two legs take one unique item" in `crates/cli/tests/bugs/limits-of-trades.test.luau`.

**Cost.** None.
