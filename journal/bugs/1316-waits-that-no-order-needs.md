# Bug 1316: events waited behind a stranded upgrade, and writes behind a line of readers

**Fixed.** The check of the promises found both.

**The upgrade.** An older handler had called a failed shard, and `_upgrade` and all events waited for its timeout. A fixed wait of 100 ms would send events to the old code behind any slow callee.
So the upgrade now asks each shard that its holders need whether it is there. If one is silent for 100 ms, the old code serves.

**The readers.** Contested readers take the gate in turn, and a plain write waited for all that had come before it, for up to 734 ms with no fault. Writes now go first when a draft lets go, so each waits for one reader.
Letting a reader go on with its old state would spare that wait too, but it could then show a client's second write without the first.

**Tests.** The last of `upgrades-come.test.luau` and of `drafts-and-failed-shards.test.luau`.

**Cost.** With round trips of over 100 ms, the old code can serve a little longer after a deploy.
