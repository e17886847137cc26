# Bug 42: health checks with no token deposed an owner

## How it showed

A node owned 100,000 objects with a timer each. 500 connections asked for `/healthz` at once, with no token. The node lost
all its shards.

## Cause

Each request had the core make a status of its own, all in one turn. Each status counted timers by walking every object that had one.

## Fix

The ledger keeps its counts of timers and deliveries as it changes (`Totals`, in `ledger/sizes.rs`), so no status walks objects.

Requests for a status no longer reach the core. A thread (`server`: `status.rs`) gathers all who wait, asks the core once, and
copies the answer. It then rests for 20 times what that cost the core, and at least 2 ms. So any number of callers take about a
twentieth of the core at most.

A cached status was not used: a caller that has just changed the cluster would get the map from before.

## Tests

`a_crowd_shares_one_answer_and_a_latecomer_gets_a_new_one`, in `crates/server/src/status.rs`. The simulator compares the counts
with those of a ledger rebuilt from the files, at every snapshot.

An independent review sent 180,000 pipelined requests with no token, to four routes on 900 connections. No shard moved, and no write took over 19 ms.

## Cost

One more thread in each node. A request for the status or the map may wait 2 ms longer. No format changed.
