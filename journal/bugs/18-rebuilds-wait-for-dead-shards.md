# Bug 18: shards that had no quorum kept others from being rebuilt

## How it showed

Two neighbours among twelve nodes died. Some shards that had lost only one member were still on three after five minutes.

## Cause

The director took a shard for settled by its last report, however old, and moved it. With no owner it sent no copy, but it kept one of its
target's two places.

## Fix

Only shards whose owners have reported lately are moved, or counted against a target (`move_members` in `directory/planner.rs`).

## Test

`shards_that_have_no_quorum_hold_up_no_other_rebuild` in `crates/sim/tests/stories/folders.rs`.

## Cost

None. When a waiting shard has an owner again, its target may briefly receive more than two copies at once.

An independent review tried twelve real nodes, killing 5 and 6 in one run and 4 and 5 in another. Within 42 s the shards that had lost one member had replaced
it, as seen through 300 objects in as many regions, and all 300 were read back once the two had returned.
