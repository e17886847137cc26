# Bug 550: a spawned object's read of its parent lacked the turn that made it

Found by an independent tester. 62b93f0 has it.

**How it showed.** A garden counted a flower and spawned it in one turn. The flower's `_init` read the garden, fresh, and got the count from before, in 50 of 50 runs with no fault.

**Cause.** `_init` runs at once, while the spawning turn is unsaved, and a neighbour is read as it is saved.

**Fix** (`awaits_save`, in `owner/reads.rs`). Any read of another object waits until the reader's own creation is saved. It is part of the rule for [bug 551](bug-551-two-fresh-reads-miss-each-other.md).

**Test.** `crates/cli/tests/bugs/550-child-reads-its-parent.test.luau`. Both cases failed without the fix.

**Cost.** An `_init` that reads another object waits for one commit of the log.
