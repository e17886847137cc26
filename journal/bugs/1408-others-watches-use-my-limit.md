# Bug 1408: others' watches used up a creator's limit

**Found by** a tester of limits and guards.

**How it showed.** A creator who watched nothing was told that it watched 10,000 objects.

**Cause.** A watched object or a topic counted for its first watcher's creator, until the last watcher of any creator had gone.

**The fix.** It counts once for each creator that has a watcher of it (`triggers/payers.rs`).

**Tests.** `a_creator_is_charged_for_what_it_watches_and_not_for_what_it_watched_first` in `crates/sim/tests/stories/neighbours.rs`.

**Cost.** Watching what another creator watches is no longer free.
