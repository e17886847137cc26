# Bug 566: a Python watch that outlived a restore kept showing the old world

Found by an independent tester.

**How it showed.** A world was founded again and restored with `--keep-tokens`, within the client's `timeout_s`. Each watch gave one `Missed` and then nothing. One kept showing a count of 50 that was now 3, and another an object that no longer existed.

**Cause.** Restored versions start from the backup's, and the client dropped views older than the last in silence.

**Fix.** Every stream begins with a fresh view or a fresh absence ([bug 518](518-watch-never-shows-a-deletion.md)). So one that is older than the last is of another world,
and the watch raises `denied`, as the Rust client does ([bug 520](README.md)).

**Test.** `OtherWorlds` in `clients/python/tests/test_outcomes.py`. It failed before the fix.

**Cost.** None.

**Limit.** The client goes by versions alone. If the restored object's version is already higher, the watch goes on in the new world, after a `Missed`.

**Independent review.** On real processes, `watch` and `watch_all` both raised `denied` after the restore. Four streams of 24 objects raised nothing through 1,134 creations and deletions, with kills, pauses and joins, and ended on the right views.
