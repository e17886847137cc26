# Bug 508: a `set-script` got another one's `not_found`

Found by an independent tester.

**How it showed.** Two changes of one object's script overlapped, in a shard that had fetched neither. One named no script. The other was refused with its error, and its key kept that.
A test of the fix also showed one client's events passing its earlier change, and running on the old script.

**Cause.** All changes of an object waited in one list, newest first, and a failed lookup refused the first there.

**Fix.** Changes of one object's script wait in order, and a client's later requests to the object wait behind its own. A failed lookup refuses only work that asked for that script.
By reading, a create could get another's error too, if that one had passed its deadline. The same rule covers it.

**Tests.** The last two in `crates/sim/tests/stories/script_changes.rs`.

**Cost.** Those requests wait for one lookup, which takes up to 2 s if the script's home and its followers do not answer. Other clients' requests go on.

**Independent review.** The first case refused 0 of 20. Three clients made 7,249 overlapping changes of one object's script, in four runs on five real nodes with 56 kills and pauses in all.
The 3,622 that named a new script succeeded, and the 3,627 that named a missing one each got their own `not_found`.
