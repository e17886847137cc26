# Bug 2212: a kept table hid a rival's edit where no deploy had checked that

**Fixed.** From the finish of format 9 such a stored handler [fails before it has done anything](../barred-handlers.md). The bug is what the fix of [1217](1217-a-kept-table-hides-a-rivals-edit.md) had left: a stored script, and a wait with `hold = false`, read a kept table as it was.

**Fix.** A deploy refuses such a look after any wait that lets others in, whatever its `hold`. Fetching the table again mends each refusal.

**What 0.3.0 left.** A stored script still read the old entry, and with `hold = false` it could oversell.

**What needs no fix.** A sleeper still reads the old entry if only a later version edits it. It sees what it would if a plain write had replaced the table, which any sleeper must expect. The manual says so.

**A failed try.** A node [made a stored handler's tests again](2215-a-right-stored-sleeper-is-stopped.md) for each kept entry that some handler edits, and raised `conflict` if one came out otherwise.
A tester at once had right, paid sleepers end half-way: a rival had replaced the table or shifted its list, which the stored value does not tell from an edit. It was taken back.

**Why no narrower rule helps.** A node could stop only an update of the very entry that was tested. But `if old.left > 0 then self.state.round.left += old.left end` carries a replaced round's rest over, and is right.
To a node it is the overselling handler, with the same values before and after. Only the rival's turn knew whether it edited or replaced, and no release has logged that.

The tests are the last three in `crates/script/tests/engine/names.rs`, and `barred.rs` beside it.
