# Bug 2212: a kept table hid a rival's edit where no deploy had checked that

**Partly fixed.** It is what the fix of [1217](1217-a-kept-table-hides-a-rivals-edit.md) had left: a stored script, and a wait with `hold = false`, read a kept table as it was.

**Fix.** A deploy refuses such a look after any wait that lets others in, whatever its `hold`.
In a stored script, a test of a kept entry that some handler edits in place is [made again](2215-a-right-stored-sleeper-is-stopped.md) when a wait ends. If it would come out otherwise, that read starts the handler again or raises `conflict` (`gaps/copies.rs`).

**Cost.** More refusals, each mended by fetching the table again. A node walks a stored script's other handlers once, if one has such a test.

**What is left.** A stored handler that only shows or returns such an entry gets the old one, as does one that also reads it anew. Under 0.2.0 that was the way to keep a snapshot, and the code does not say whether one was meant.
To stop every such read was tried for 1217, and ended right handlers. A sleeper also misses an edit that only a later version of its script makes, since no stored value says whether it was edited or replaced.

The tests are the last three in `crates/script/tests/engine/names.rs`. The last is marked.
