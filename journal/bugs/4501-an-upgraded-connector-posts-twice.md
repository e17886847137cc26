# Bug 4501: an upgraded connector posted its last page again, under other keys

**Fixed.** A tester of the operator's tools found it. After `upgrade finish`, it restarted `feed --post` with the new program, as the changelog said. 60 sales came under 105 keys.

**Cause.** Emits get keys of their own from the finish on, and a connector of 0.2.0 cannot see those. It saves its cursor only after a page, so its successor posted that page again.

**Fix.** A connector that takes over a cursor of 0.2.0 gives its first page the old keys (`everyday/feed.rs`). That page begins at the same entry and has the same limits, so it holds all that the old one can have posted. It can now be restarted before or after the finish.

The first answer only moved the changelog's step before the finish, which left the harm to anyone who missed it.

| Weighed | Why not |
|---|---|
| Refuse keyed entries to a reader that asks for no keys | Game servers with the Rust client of 0.2.0 read feeds in the same way |
| Know an old cursor only by its lack of a hidden file | A new one that was copied without that file would post twice. So a new cursor also ends in a blank line, which 0.2.0 and the shell pass over. |

**Cost.** A cursor that is written by hand, with no hidden file, counts as an old one. The keys of its first page do not outlast a restore. A connector with no `--cursor` leaves no trace, so it must still be restarted before the finish.

**Test.** `a_connector_repeats_the_keys_of_the_one_whose_cursor_it_takes_over`, in `crates/cli/tests/http/messages.rs`.
