# Bug 1109: a cut just after a split held both halves' objects

**Fixed.** The simulator found it, with seed 71000786, and a tester of backups showed it on real processes.

`backup` failed with "a shard kept 279 objects and scripts, and sent 532".

**Cause.** The member that splits a shard keeps the new half untrimmed, for its takeover to trim in slices. If another member was elected, it applied that one's entries to the untrimmed half, and a cut copied it.

**Fix.** A ledger is trimmed before any entry is applied to it.

The seed passes now, but its course has changed too, so that alone proves little.

**Cost.** That member trims in one piece, as a follower that replays the split does.

**Test.** `a_half_that_was_kept_for_a_takeover_gives_a_cut_only_its_own_objects`, in `crates/world/src/ledger/tests.rs`.
