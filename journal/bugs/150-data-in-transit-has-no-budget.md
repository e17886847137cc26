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

[Limits](../../docs/capacity.md#when-a-shard-is-full) has the figures.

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

- The margin is thin under a limit on data. The allocator reserves 128 MiB at a time and keeps it, so nodes of 1,024 MiB reached 931 to 973 while at most 699 were resident. None died.
- Other creators' requests are slow while the throng grows, which is [bug 355](355-large-values-take-the-cores.md).
- A full node takes further shards in the end, if no other member does.
- Answers, and writes and calls that pass refused sends, do not wait for marks. The shard's budget and the switch's bounds limit them.

## Cost

A shard's budget is a third smaller, and on a node of 1 GiB it is 26 MiB where it was 51. Such a node's outboxes and unsaved entries are smaller too, so
bursts of large sends get `overloaded` sooner. A full node's takeovers come up to 16 s late. A snapshot is measured before it is encoded, which is one more pass
on its own thread. The wire has two more messages, the log one more effect, and snapshot 4 one more field. Speed was not measured.

## Independent review

| Tried | Result |
|---|---|
| Every answer to a mark lost, alone and with a sender's crash, a receiver's, or a split | Letters arrive once and in order, and watches end on the newest view. A read of many large objects may get `stale` meanwhile. `no_letter_fetch_or_watch_waits_for_good_when_marks_are_lost_and_an_end_fails` |
| A power cut of one node or of five, early and late in a sliced split | Nothing is lost or doubled: `a_split_that_is_cut_short_loses_and_doubles_nothing`. No snapshot is made from an untrimmed ledger. |
| A failed node holding up others' traffic | By the code it cannot: a way that holds nothing always has room, and a mark lapses in a second. |
| A full node's late election | It delayed ordinary failovers: [bug 350](350-large-shards-fail-over-late.md) |
| A killed node's catching up, and the peak after a restart | [Bug 351](351-copies-wait-for-routine-snapshots.md) and [bug 352](352-a-start-holds-every-log.md) |
| Three shards of about 120 MiB that 62b93f0 stored, opened on nodes of 1 GiB | Ready in 5 s. Reads, deletes, resends and the operator's changes work, growth gets `limit`, and a failover takes 0.4 to 0.8 s. It found [bug 354](354-operators-keys-fill-the-reserve.md). Of 3,000 old sleepers that each send 8 KB to a handler that grows its state, up to 202 did not finish, and the lists of failures were full. |
| Each workload for 3 s at 4,000 a second, on five nodes of 3.2 GiB | No error in ten of them. `many-scripts` gets `limit` there, and none with 25 GiB; with 6.4 it fills. `edition` was run only at its default rate, which is more than it can serve. |

### Shards at their budgets

Five nodes had 8 GiB each, in a debug build. Eight creators filled one shard until each got `limit`, and its owner was killed.
Each of the owner's four shards was taken over once, nothing was lost, and the next 100 writes succeeded.

| 264 MiB of | The first write was answered after |
|---|---|
| 541,000 timers | 1.2 s |
| 44,528 sleepers | 0.6 s |
| 504,990 locks | 1.1 s |

No node died in any run of `throng`, with seeds 1 to 3, on three cores or five, through kills and restarts of all.

The least size of a burst was reviewed by reading its four uses. Each sends something while any room is left, and the floor matters only for budgets under 32 KiB.
