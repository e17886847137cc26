# Bug 11434: a write that had timed out undid a later one

**Fixed.** 0.4.0 has it. [A review](2303-orders-that-break-no-promise.md) had allowed it, and a tester showed it (`late-write-passes-a-later-one`).

**How it showed.** A switch wrote 1 to a lamp with `hold = false`, and the write timed out on a stalled link. The switch's shard split, and its next write, of 2, was acknowledged. Then the link came back, and the lamp ended at 1.

**Cause.** Each batch says which earlier letters of its session have ended. The halves of a split send in new sessions, so nothing told the receiver that the old batch was out of date.

**Fix.** A node drops a batch from a range of slots once it has had one from a part of that range (`node/seams.rs`). The halves send again all that they still wait for.

**Test.** `a_batch_that_left_before_a_split_undoes_no_write_from_after_it`.

**Cost.** Three looks in a small set for each batch. No format changes.

**What is left.** By reading, the late batch could still apply if the receiving shard had the later write on one node and then came back to the node that the batch is for, all within the stall.
