# Bug 11202: a second archive took the first one's history

**Fixed.** Release 0.4.0 had it. A tester found it on real processes.

**How it showed.** While the main archiver was away, two runs into another folder made the shards drop 272 of its 400 unread rows.

**Cause.** A shard had one mark for how far its rows had been read, and any archiver moved it.

**Fix.** Each folder has a name, made of a random id and its path. A shard logs a mark for each name, and drops only what all have read. A mark lapses after a day. Format 9 has no room for that, so until the finish a shard drops rows only at its bound.

**Test.** `a_second_archive_takes_no_rows_from_the_first_even_through_a_restart`, in `http/archive_folder.rs`.

**Not taken.** Dropping rows only at the bound needs no names, but would keep 32 MiB in every busy shard and in each of its snapshots for good.

**Cost.** Two requests, an effect and a form of the snapshot in format 10. A shard may keep its full 32 MiB of rows until a day after the finish, and for a day after any run into a folder that is not used again.
