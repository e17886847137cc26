# Bug 1013: a shard that stopped in mid-move was missing from `status`

**Fixed.** A tester of storage found it on real processes: two voters of a moving shard were dead, and neither `waiting` nor `awaited` had an entry.

**Cause.** Both counted the map's members, which are a move's goal. They also took a running node with an empty folder for a copy.

**Fix.** They go by [the same count as bars](1005-bars-take-a-third-copy.md), which has the voters too. The warnings of doubled copies and vital zones go by the voters that owners report.

**Cost.** Each node lists its copies in its answer to `status`.

**Test.** `a_shard_in_mid_move_waits_for_its_voters_though_most_of_the_maps_members_are_up` in `crates/world/src/unserved.rs`.
