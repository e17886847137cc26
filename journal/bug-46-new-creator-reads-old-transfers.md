# Bug 46: a new creator of an id read the old object's transfers

## How it showed

After one creator deleted a stall, another made that id, and read with whom it had traded, what and when.

## Cause

`ledger/history.rs` matched rows by id alone.

## Fix

Deleting an object that has changed puts a mark in the history: a row with its id on both sides. A creator sees the rows since the last mark,
and an operator all of them. Backups carry the marks as they do any row.

Comparing a row's version with the object's `life` was rejected. That number has 32 bits, and a restore gives a new one, which would hide all
restored history.

## Tests

`a_new_creator_of_an_id_sees_only_its_own_objects_transfers` in `crates/cli/tests/http/privacy.rs`.

## Cost

Marks share a shard's 2 MiB of history, so many deletions shorten it. A deletion that is already in a snapshot or backup of 62b93f0 has no mark, and its
rows can be read until the ring drops them.

An independent review found that it held for a delete, a `world.destroy` and a restore after either, but not for an object that was restored and then deleted, nor for deletions in a backup of 62b93f0.
