# Bug 4501: the changelog's step made a connector post its last page again, under other keys

**Fixed.** A tester of the operator's tools found it. After `upgrade finish`, it restarted `feed --post` with the new program, as the changelog said. 60 sales came under 105 keys.

**Cause.** The step was the wrong way round. Emits get keys of their own from the finish on, and a connector of 0.2.0 cannot see those. It saves its cursor only after a page, so its successor posts that page again.

**Fix.** The step now comes before the finish, when both programs give each entry the same key.

| Weighed | Why not |
|---|---|
| Refuse keyed entries to a reader that asks for no keys | Game servers with the Rust client of 0.2.0 read feeds in the same way |
| Give the first page after an old cursor the old keys | An old cursor looks like a new one that was copied without its hidden file, which would then post twice |

**Test.** None in the repository, since only the step has changed. The tester's script passes with the restart before the finish.
