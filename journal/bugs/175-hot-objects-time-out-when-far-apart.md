# Bug 175: with 40 ms between nodes, a hot object's requests timed out

## How it showed

[The checks of the promises](../runs/promise-checks.md) failed `far`, which 62b93f0 passes. A handler with three fresh reads in a turn timed out in 7% of its runs, with no fault.

## Cause

The first fix of [bug 34](34-hidden-pause.md) had the owner wait for its followers before it answered a fresh read. In the simulator, three such reads and a commit took
seven round trips in place of four. A turn that long seldom fitted between the plain writes to its object ([bug 381](381-plain-writes-starve-a-turn.md)).

## Fix

The reader ties its clock to the owner's, from a reading that the followers have confirmed (`replica/ties.rs`). A fetch then says how late it can be on the owner's clock,
had that never stood still. If the lease lasts until then, the owner answers at once. Otherwise it waits for its followers, as before.

These were weighed, and not built:

| Way | Why not |
|---|---|
| Answer at once, and have the turn's end wait for a confirmation | If the owner then fails, the turn must be undone, or its shard's log waits for another shard. |
| The reader asks the owner's followers itself | It needs no clock, but takes six more messages for each fetch, and does nothing for watermarks. |
| The grid's stamp on the fetch betrays the pause | The packet that it echoes may itself have been frozen with the machine. |

## Tests

`a_hot_objects_fresh_reads_take_one_round_trip_each` in `crates/sim/tests/stories/reads.rs`. `steady.rs` again requires 20 events served at 40 ms.

## The first case, again

On real nodes at 40 ms, most of `compare`'s fresh reads now come 40 to 50 ms apart, where they came 82. The rest are mostly counts that wait for a transfer, going by the workload.

`cuts` passed in its one run. `far` failed all five, which had six cores of a busy host: of about 12,000 bystanders, 1 to 7 were slow and at most one timed out. Before, 12 to 19 were slow and 11 or 12 failed.
Most were fresh `compare`s, which fits bug 381. Two purchases and a booking were not traced, and may show the wait that bug 34 adds to some entries. 62b93f0 was not run beside them.

## Cost

A node's first fetch from a shard still takes two round trips. So does one after a failover, or after a few seconds with no fetch or watermark from that shard.

## Independent review

[That of bug 34](34-hidden-pause.md#independent-review) covers the ties.
