# Bug 1007: after a bar, the directory fell behind the nodes' map

**Fixed.** A tester of disks and changes of members found it on real processes.

Two old disks and a bar took the directory's shard back to before a join. Nodes ignored its changes, whose versions they had already passed. A drain never ended, and the next joiner got a running node's id.

**Cause.** The director adopted the revocations that its node knew, but not its map.

**Fix.** A director logs its node's map whenever that is the later one: as its reign begins, and with each new map. Such an election [needs a map that most nodes have confirmed](1001-stale-members-revive-a-shard.md), so it has that before its first change.

**Cost.** None.

**Test.** `a_directory_that_has_gone_back_goes_on_from_the_nodes_map` in `crates/sim/tests/stories/bars.rs`.
