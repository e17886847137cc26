# Bug 46: a new creator of an id read the old object's transfers

## How it showed

After one creator deleted a stall, another made that id, and read with whom it had traded, what and when.

## Cause

`ledger/history.rs` matched rows by id alone.

## Fix

Deleting an object puts a mark in the history: a row with its id on both sides. A creator sees the rows since the last mark,
and an operator all of them. Backups carry the marks as they do any row.

Comparing a row's version with the object's `life` was rejected. That number has 32 bits, and a restore gives a new one, which would hide all
restored history.

An independent review broke the first version twice. It left out the mark for an object that had not changed since it was made, which a restored one has
not. And a release's snapshots and backups have no marks. So before a reign's first creation, the owner marks each id that has rows and no object.

## Tests

`a_new_creator_of_an_id_sees_only_its_own_objects_transfers` in `crates/cli/tests/http/privacy.rs`, and
`a_new_creator_of_an_id_gets_no_transfers_that_came_from_a_backup` in `crates/sim/tests/stories/tokens.rs`.

## Cost

Marks share a shard's 2 MiB of history, so many deletions shorten it. A reign's first creation scans those 2 MiB. An id that was
already made again under 62b93f0 may keep its predecessor's rows until the ring drops them.

An independent review found that it held for a delete, a `world.destroy` and a restore after either, but not for an object that was restored and then deleted, nor for deletions in a backup of 62b93f0.
