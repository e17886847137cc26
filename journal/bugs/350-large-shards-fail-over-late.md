# Bug 350: shards that were over their budget failed over seconds late

## How it showed

It was found by reading the fix of [bug 150](150-data-in-transit-has-no-budget.md), and was not in 62b93f0. In the simulator, four nodes had 16 shards of
three and a half budgets each, as the operators' objects or a release's world may be. With one node killed, its shards were back after 6.2 s.

## Cause

A full node stands later, so that another member wins. A shard counted as its whole snapshot, so nodes with only their usual shards were all full, and all waited.
Groups that a node has founded since it started are exempt, so it showed only after a restart.

The first in line also fetched the entries that it lacked while it waited. That can give it the only log that can win.

## Fix

In `group/crowding.rs` no shard counts as more than a full one. So a node is late only if it would own more than half of the shards that it is a member of.
A member that has no room no longer fetches missed entries.

## Test

`shards_that_are_far_over_their_budget_fail_over_as_soon_as_any` in `crates/sim/tests/stories/transit.rs`. The second change has no test of its own.

## Cost

A node may load twice its usual number of shards at once, however far over their budget they are, as it did in 62b93f0.

## Independent review

It was read, and nothing was found. A node has room for half of its groups, rounded up, so one with few groups still has room for a failed neighbour's.
A member that fetches nothing for want of room still stands, 16 s late at most.
