# Bug 57: no one could stop runaway timers

## How it showed

A deploy made 20,000 ticks slow. The operator tried 217 times each to deploy a mended script, to delete the script and to
delete an object. Each try got `overloaded`.

## Cause

A request joins the queue of its object's creator, and a script is its creator's object. Timers join that queue without limit,
so it was always full.

## Fix

A delete, deploy, rollback or change of script is a *cure* (`Op::is_cure`). If the operator's or the creator's own finds no room,
it joins a list of 256 that is served before all else in the queue (`may_cure`, in `owner/queue.rs`). Cures count for nothing
in a shard's rate, so no client refuses them itself.

A cure that finds room waits its turn as before. One whose client has an earlier request to the same object open is not put ahead
of it, and may still be refused.

## Test

`runaway_timers_can_be_deleted_and_replaced`, in `crates/sim/tests/stories/ways_out.rs`.

An independent review used the creator's own token to delete, change a script and roll back in a full queue. Each passed.

## Cost

In a full queue, a creator's deletes and deploys go ahead of its other work. No format changed.
