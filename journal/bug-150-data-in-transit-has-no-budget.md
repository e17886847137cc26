# Bug 150: data in transit was in no memory budget

## How it showed

Five nodes had 1 GiB each (`ulimit -d`). Twenty creators made objects that watch 40 others of 60 KB, or that send letters of 8 KB to one whose
`_init` never ends. One node was killed half-way. Another aborted, and more did after a restart of all.

## Cause

A sampling allocator showed where the memory was at each node's peak.

| Where | Why |
|---|---|
| A node's output, and its switch's channels | Every channel sent its whole window of letters in one step, and again after each refusal or reset. So did fetches and updates. |
| The switch's queue for a node | It was one buffer that doubled. 90 MB of frames asked for 189 MB. |
| A node's input | A node that was waiting for its switch went on reading, past the switch's bound. |
| Letters that had arrived | They were "bounded by their senders' outboxes", but all of those may be addressed to one shard. |
| The log's write | Each shard could have 16 MiB unsaved, with a copy for the disk and for each follower. |
| A snapshot | Its buffer's first size left out letters, deliveries and handlers, so it doubled. |

Once those were bounded, timers that send without end still killed nodes. That had four more causes, none of them in transit:

- An outbox could take the whole budget. Its refused letters then became failures, on top of a full reserve.
- Each takeover put the reserve above what the shard held, so each let it grow by half a budget more.
- After a restart of all, one node won 11 elections of its 16, and loaded them all.
- The budget left no room for the process itself, nor for the allocator.

## Fix

[Limits](../docs/limits.md#data-in-transit) has the figures.

| Part | In |
|---|---|
| Large frames are followed by a mark, which their receiver answers. Letters and fetches wait where they are while too much is unread. A large update is replaced by the end of its subscription, and a first view is owed. | `world`: `transit.rs`, `replica/feeds.rs` |
| Followers' views and emits leave a burst in each step | `owner/readers.rs`, `gate.rs` |
| A shard bounds the large requests that it has taken, and logs large sends at a closed object early | `owner/bulk.rs` |
| Watches are weighed as soon as replicas have swollen, and a replica with no room is dropped at once | `owner/watches/room.rs` |
| Letters have a part of the budget of their own, and the reserve's baseline is logged | `owner/budget.rs` |
| A node that is full stands later | `log`: `group/crowding.rs` |
| The switch's bounds, unsaved entries and the cache of scripts are sized from the memory | `server`: `memory.rs` |

Starting watches a few at a time was considered. Those of a failed shard would have held the places of all the others.

## Tests

`crates/sim/tests/stories/transit.rs` has one for each bound of the core, and `budget.rs` has `new_watches_ask_for_no_more_than_their_shard_has_room_for`.
The harness's `--extras throng` is the load on real processes.

## What is left

- The margin is thin. With five nodes on three cores that other work also used, a node reached 931 MiB of its 1,024 after a restart of all.
- A node that was killed under that load did not catch up within a minute while the load went on, so `throng` broke `progress` on those three cores.
  It was not tried on a machine with a core for each node.
- A full node takes further shards in the end, if no other member does.
- Answers, and writes and calls that pass refused sends, do not wait for marks. The shard's budget and the switch's bounds limit them.

## Cost

A shard's budget is a third smaller, and on a node of 1 GiB it is 26 MiB where it was 51. Such a node's outboxes and unsaved entries are smaller too, so
bursts of large sends get `overloaded` sooner. A full node's takeovers come up to 16 s late. A snapshot is measured before it is encoded, which is one more pass
on its own thread. The wire has two more messages, the log one more effect, and snapshot 4 one more field. Speed was not measured.
