# Bug 550: a spawned object's read of its parent lacked the turn that made it

Found by an independent tester. 62b93f0 has it.

**How it showed.** A garden counted a flower and spawned it in one turn. The flower's `_init` read the garden, fresh, and got the count from before, in 50 of 50 runs with no fault.

**Cause.** `_init` runs at once, while the spawning turn is unsaved, and a neighbour is read as it is saved.

**Fix** (`awaits_save`, in `owner/reads.rs`). Any read of another object waits until the reader's own creation is saved. It is part of the rule for [bug 551](551-two-fresh-reads-miss-each-other.md).

**Test.** `crates/cli/tests/bugs/starts-read-their-parent.test.luau`. Both cases failed without the fix.

**Cost.** An `_init` that reads another object waits for one commit of the log.

**Independent review.** On 3f9489f9 the first case was right in 150 of 150 runs. On 4e8a73c1 so were a child's `read_all`, a read in its timer and one by its own child, 15 times each. The first view of a watch that `_init` sets still lacked the parent's turn in 14 of 15, as before the fix. That view is within its bound.
