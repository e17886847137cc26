# Bug 150: data in transit is in no memory budget

**Open.**

## How it showed

Five nodes had 1 GiB each (`ulimit -d`), on a host that was far too busy. Twenty creators sent from two connections each for a minute,
and one node was killed half-way.

| They made | Result |
|---|---|
| Objects of 60 KB, and objects that each watch 40 of those | One more node aborted, and two after a restart of all. Their shards counted under 50 MB a node |
| Objects that each send 80 letters of 8 KB to one whose `_init` never ends | One more node aborted, and two after a restart of all |

Each was run once. With those mixed among other growth, which fills the [shards' budgets](bug-52-memory-outside-quotas.md) sooner, no node died.

## Cause

The allocations that failed were for a node's output to its switch (`grid`: `Commands`), a channel's incoming frames, and a snapshot. The
first has no bound, and the grid's bounds are fixed sizes that add up to more than such a node has. A new watch fetches its target before anyone
knows the size, and a new owner fetches all of its targets at once. Why the letters filled the output was not traced.

## What would fix it

- Size the grid's bounds, the cache of scripts and the waiting handlers' heaps from the node's memory, as the shards' budget is.
- Let an owner hold views and letters back while its node's output is long. Streams send only the newest view, so nothing would be lost.
- Start a shard's watches a few at a time, and count each as a full state until its size is known.

Until then, more memory should help where creators are not trusted. No larger size was tried.

## Test

`new_watches_ask_for_no_more_than_their_shard_has_room_for` in `crates/sim/tests/stories/budget.rs` is marked. It shows only the fetch of all
targets at once, since the simulator does not measure the grid's memory.
