# Let the record decide, and the walk only schedule

## The problem

In 0.4.0 the rule trusted what its walks predicted, and kept no record of what had happened. So each wrong prediction was fatal or silent.
Testers found eleven such bugs with no fault at all, while 3,000 seeds of the simulator saw none. The simulator's scripts are written in Luau that the walk understands, and the model in `crates/rule` has no real walk, sends, offers or timers' times.

## The test that was missing

[`two_ways`](../docs/testing.md#two-ways) uses the runtime as its own oracle. On 0.4.0, 96 of 2,400 lone handlers and 487 of 2,511 pairs differed in its first form. Random pairs were too thin: 2,200 of them missed the look at a sum. So the pairs are listed.

## A miss

| Option | Result |
|---|---|
| Mend each gap of the walk | Done too, but three rounds of that had not converged. `two_ways` found one more gap on its first long run. |
| Follow no tables | Every loop over a list would hold its object |
| Let a miss stand only at an idle object | All 40 handlers of a crowd still ended half-way |
| Keep everything from the miss on, wait to be the oldest, and compare what was missed with what later handlers have really used | Chosen |

The record maps each use of an ended handler to its place in the order. Only uses that are later than some open reach go in, so a crowd that ends in order adds nothing.
It is not logged, and it forgets everything past a few thousand uses. A miss then gets `conflict`, as in 0.4.0. So does a missed call to a deep callee, unless its caller is alone.

Only the missed uses are compared. The whole turn would clash with later handlers' counts, and with what their paused turns have used ahead of time.

A footprint of over 1,024 uses used to stand for the whole object, and such a turn was not checked at all. Now only its commonest kinds of name are merged, so it is checked like any other.

A sharer that goes beyond its claim still gets `conflict`. Its walk follows no loops or tables, and has no known gap.

## A count

A count is defined once, in the bytecode (`flow.rs`): a fetch, an addition and a store, with no other use of those registers. The walk and the running turn ask the same function.
The generated handlers of `reach.rs` found two false misses in the first form of that: a fetch whose value nothing uses, and a count inside another count of the same field.

A new owner does not check the counts of the handlers that it has inherited. Version 0.4.0 took more code for counts, and with no record a false miss would end a paid handler.

## Results and cost

On 0.4.0, 13 of the first 15 batches of lone handlers fail, and all of the first six batches of pairs. With the fixes, 20,000 new lone handlers and all pairs pass.

These are instructions for a request, from `scripts/count` in quick builds of e4d909fe and of the first fixes. The last two ran at 2,000 a second for 160 ms. The later guards for deadlocks, sleepers and deletes were not counted.

| Workload | Before | After |
|---|---|---|
| `city` | 163,770 | 164,076 |
| `circles` | 321,784 | 325,114 |
| `hot-object`, as a stall | 154,526 | 154,390 |

The shapes of [building reaches](building-reaches.md#one-busy-object) still keep their bounds in the stories named `reaches`, on virtual time. They were not measured again on real nodes.

## What was left

- **Sharers stay.** Deleting them would remove about 900 lines, at 22 to 27% more instructions for their handlers, and a caller of a leaf that reads or sleeps would hold again.
- **One list of a turn's uses.** `uses::of_turn`, `Scope::of`, `reach_with` and `is_outdated` are still four. Their known omissions are mended.
- **Bug 9100.** A new `_upgrade` that calls back cannot be ordered against handlers that have ended.
- **Calls two deep** still hold. For a caller that has no state, the hold is its callees' only lock. With `hold = false`, 100 events that get and then set were all served, and 17 were counted. The runtime cannot tell that from a harmless credit without knowing depth.
- **A client that reacts** to a handler's write or emit can still pass that handler. The runtime cannot see that cause.
