# Bug 4201: after a restore, new transfers pushed out recent rows of history before old ones

**Fixed.** It was a lead of a tester of backups, from reading.

**How it showed.** A shard of the new cluster takes the history of several old ones, and got it one old shard after another. When it later made room, it dropped the first one's newest rows before the second's oldest.

**Fix.** A restore sends the rows in the order of their times. One object's keep their order, even if its owners' clocks disagreed.

**Cost.** One sort in the command.

**Test.** `a_shard_that_takes_the_history_of_several_has_its_oldest_rows_first`, in `crates/sim/tests/stories/restore.rs`.

## The other leads of backups and upgrades

| Lead | What came of it |
|---|---|
| A version or a stay is given again | Bug 1105 |
| The header's tokens and suspensions are later than the cut | Bug 2101 |
| Tied timers change order | Bug 2102 |
| A restored letter loses two flags | Bug 1100 |
| A new handler ranks before restored ones | No: `adopt_handler` raises the last id |
| A split sets good records aside | No: `a_restore_goes_on_through_splits` |
| A late reply goes to another send | No: a timer's name comes from the revision, which only rises, and leaps at a restore |
| A barred folder; an overwritten token; a mistyped revocation; `demo`; an ended watch | Bugs 2606, 1602, 2603, 1603 and 3503 |
| An object with a bare name cannot read itself | [On purpose](../bare-names.md), and security.md says so |
| A restored listener runs `_upgrade` sooner than in the old world | It does, as after a failover: its gap is news for its script |
| A stored `+=` fails beside a refused change of its table | It does. That is part of bug 4200 |
| Handlers near 7cc21189's limit on memory get `limit` | Not reproduced. That release suspended 24 handlers of eight shapes, at 80% to 99% of the largest that it ran, and all finished after a restore. No shape's largest size was smaller here |
