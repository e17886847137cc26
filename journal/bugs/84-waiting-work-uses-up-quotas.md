# Bug 84: work that waited for a failed node used up the quotas of work that did not

## How it showed

With one node paused, 40 large handlers that waited for it filled their creator's 128 MiB. Events and sends between healthy nodes
then failed with `limit`. With one shard out of reach, 32 MiB of sends to it made 20 of 20 sends to a healthy node fail.

## Cause

Each pool was counted for a creator or a shard, whatever its holders waited for.

## Fix

One rule for each pool: it is counted by what is waited for, and each such group may hold no more than is free (`pool.rs`).
A failed shard takes half at most, and only those who need it get `overloaded`.

| Pool | Groups | Size |
|---|---|---|
| Waiting handlers' heaps, for a creator and for a node | The shards that each waits for | As before |
| A creator's suspended handlers in a shard | The same. Sleeps and locks are one group, and waits behind other handlers another | Doubled |
| A creator's undelivered letters | The receiving shard | Doubled |
| Requests that wait for verdicts | The shard that owes the oldest | Doubled |

The doubled pools give one group as much as it had. A handler that has had an effect is counted, but its heap is not refused here.

At first each *set* of shards was a group. An independent review filled the pool with handlers that each read the failed shard and
different healthy ones. Such a handler now counts in a group for each of its shards, apart from those who wait for that shard
alone. One that waits for several healthy shards can still be refused, if most of such a crowd also waits for one of them.

## Tests

`handlers_that_wait_for_a_failed_shard_leave_places_and_memory_for_the_others` and
`sends_to_a_failed_shard_leave_room_for_sends_to_the_others`, in `crates/sim/tests/stories/budget.rs`. A story in `overload.rs`
required a sleep to fail behind a stalled owner, and now requires it to succeed.

## Cost

A creator's handlers that wait for one shard may hold 64 MiB of heap on a node, and not 128. No format changed.
