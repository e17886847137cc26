# Bug 1203: one step of the check of sleeps could exhaust a node

**Fixed.**

A tester of guards found it. A script had `setmetatable(cells[a], cells[b])` over 15,000 tables, in a branch that never ran. Two overlapping events crashed its owner, and then the heir.

**Cause.** The walk charged for each step, but this one copied every table into every other first. Several other steps had loops that went on after the walk had given up.

**Fix.** Every copy of a value counts itself against a second bound (`gaps/effort.rs`), past which copies are empty. The other loops stop at either bound. The work is charged to the creator's share.
Storing verdicts at deploy would not have done without this, since nodes must still walk the scripts of earlier releases.

**Cost.** A handler close to the limit of steps may now be too intricate.

The test is the statement with `setmetatable` in `intricate_statements`, in `crates/script/tests/engine/gaps.rs`.
