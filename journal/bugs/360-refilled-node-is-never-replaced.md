# Bug 360: a node that died while its new disk was being filled was never replaced

## How it showed

A story gave a node an empty disk that could save no snapshot. The director counted the node as down, and its shards stayed at three copies. So they did if the node died before its copies had come.

## Cause

The director moves a shard only once it has settled, or while it waits for a newcomer that is down. A node with a new disk is a learner and still a voter, so its shards were neither.

## Fix

A shard whose members are all voters, and which is still changing, may be moved off one that is down (`world`'s `directory/planner.rs`).

## Tests

`a_node_that_dies_while_its_new_disk_is_being_filled_is_replaced` and `a_node_that_can_save_no_snapshot_is_not_ready_and_is_replaced` in `crates/sim/tests/stories/folders.rs`.

## Cost

None.

## Independent review

On six real nodes, one was killed when the first of its copies had reached its new disk. Another was killed 50 s later, and every object was still served.
