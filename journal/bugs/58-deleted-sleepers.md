# Bug 58: a deleted object's sleepers blocked their creator for 30 days

## How it showed

A faulty loop filled a creator's 100,000 places for suspended handlers. Its object and script were deleted, and the owner was
restarted. The sleepers stayed, and every script of that creator in the shard that had to wait got `overloaded`.

## Cause

A delete left the object's handlers to find out when they woke.

## Fix

A delete notes the object's life, and each step cuts short the sleeps of up to 5,000 of its handlers (`owner/ended.rs`). They then
fail with `not_found`, as they would have later. Those that wait for locks follow as the holders end. A new owner does the same
for each handler whose object is gone, which also mends a released world.

## Test

`a_deleted_objects_sleepers_end_with_it`, in `crates/sim/tests/stories/ways_out.rs`, with and without a failover.

An independent review tried `pcall`, `world.all`, a loop of sleeps and an id that is made again, and all held.

## Cost

The creator's log gets those failures at once, and not one by one over the days. No format changed.
