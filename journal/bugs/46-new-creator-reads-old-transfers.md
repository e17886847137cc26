# Bug 46: a new creator of an id read the old object's transfers

## How it showed

After one creator deleted a stall, another made that id, and read with whom it had traded, what and when.

## Cause

`ledger/history.rs` matched rows by id alone.

## Fix

A creator sees only the rows whose version is past the one at which its object was made, and an operator all of them. Every release has kept the
low 32 bits of that version, as the object's `life`. The latest version that fits those bits is taken, so a wrong guess only hides rows.
A backup carries `life`, and a restore gives it back.

The first fix put a mark in the history at each deletion. An independent review broke it twice, with restored objects and with a release's
backups. It could never cover an id that 62b93f0 had already made again, so the marks are gone.

## Tests

`a_new_creator_of_an_id_sees_only_its_own_objects_transfers` in `crates/cli/tests/http/privacy.rs`, and the last two stories in
`crates/sim/tests/stories/tokens.rs`.

## Cost

A creator does not see transfers from before a restore of a release's backup, which has no `life`. Once in every 2^32 changes of its
shard, an object's earlier rows are hidden from its creator. Operators see both. A restore logs one more effect for each object.

An independent review made ids again under 62b93f0 and 76422ca, and others after the upgrade. It then restored both the old backup and a new one into a larger cluster.
Each new creator saw only its own rows, and operators all. A restore can give two objects of a shard one `life`, and each use of it compares the id too.

Another killed the shard's owner, before and after each of two restores. The new owner showed the same rows to each. The last story in `tokens.rs` now does this.
