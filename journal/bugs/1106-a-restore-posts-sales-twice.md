# Bug 1106: `feed --post` posted sales again after a restore

**Fixed.** Testers of reports and clients found it.

An emit on its way at the backup was posted from both worlds, under two keys. And a reader that ran during a restore set its cursor back to 0.

**Cause.** The key came from the entry's number, which each world gives on arrival. A half-restored feed answered as if it were empty, and the command saved its end as the cursor.

**Fix.** A kept emit carries its shard's revision, and its `key` is a hash of that, its object and its time. Older entries keep their keys. A feed is `refused` during a restore, and the cursor never falls.

At first a reader asked for keys by a new request, once its map showed format 8. A tester found that maps show that late, so one entry had different keys at different nodes. Readers now always ask, in a way that 0.2.0 takes as a plain read.

Looking the numbers up in the live feed after the cut would have needed no new answer. It was not built, since the feed may drop them first.

**Cost.** About 15 bytes for each entry. A reader by cursor alone still sees such an emit twice, and must compare keys.

**Tests.** `equal_emits_on_their_way_to_the_feed_have_keys_that_differ_and_are_the_same_in_both_worlds`, in `crates/sim/tests/stories/continued.rs`, and `a_feeds_cursor_that_is_past_the_backup_does_not_go_back`, in `crates/cli/tests/http/restores.rs`.
