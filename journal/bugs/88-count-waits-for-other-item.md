# Bug 88: a count of one item waited for a hold on another

## How it showed

A paused stall held an avatar's coins. A gate gave that avatar a ticket and counted its tickets, which took 365 ms and not 130.

## Cause

The gate's own trade had left a hold on the ticket, so its count asked the owner to settle. That waited for all of the object's holds.

## Fix

A wait for verdicts names its `Goods`: one item, or all. Fetches, the times up to which a replica is settled, and the owner's
lines of waiters are each kept by goods, so a stuck wait for one item is ahead of none for another. A burn or mint of one
kind waits only for that kind.

## Test

`a_count_of_one_item_does_not_wait_for_a_hold_on_another`, in `crates/sim/tests/stories/needs.rs`, from the avatar's own shard and from another.

An independent review counted two items after each of 2,050 purchases, beside burns of a third, while owners were paused. Every count was right.

## Cost

A fetch names its goods, which changes the wire. Counts of different held items of one object no longer share a fetch.

An independent review reran the input, which now holds. Another tried counts, fresh counts and burns of one item while a cut-off stall held another,
also behind a stuck count of the held one. All 36 cases held on three seeds, and 62b93f0 fails 24.
