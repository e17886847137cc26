# Bug 09: a node whose disk took no writes stayed ready, and was never replaced

## How it showed

After 45 s in which every write failed, `/readyz` said 200. One crash elsewhere then stopped half of all objects.

## Cause

Only silence counted, and a follower answers heartbeats without its disk. A copy that had caught up once counted as caught up for ever.

## Fix

A node is not ready before its first write, while a write has been stuck for 2 s, or while a copy lacks an entry that was committed 2 s ago.
Its report tells the director how its disk is. After 30 s on one write it counts as down, and it is up again only when a write has succeeded.

## Test

`a_node_whose_disk_takes_no_writes_is_not_ready_and_is_replaced_until_it_does` and `a_node_whose_copy_lags_is_not_ready` in `crates/sim/tests/stories/folders.rs`.

## Cost

One byte in each report. A follower that overload puts 2 s behind now answers 503 on `/readyz`.

An independent review stopped the writes of one node of six, killed another after 45 s, and then healed the first. No request failed.

With the disk's state ignored again, the simulator's `upkeep` checker fails on seed 183.
