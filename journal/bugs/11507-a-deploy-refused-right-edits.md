# Bug 11507: a deploy refused right edits

**Partly fixed.** A tester of the fixes found it. The fix of [11306](11306-a-deploy-accepted-an-edit-that-must-fail.md) caused it, so no release has it.

**How it showed.** Six handlers that 0.4.0 deploys and runs were refused: a get-or-create with a call or a payment, a drained queue, a loop that finds a lot and buys it, a payment in coins or in gems, and a busy flag in a store's row.

**Cause.** The search counted a wait on any path, and cannot tell that two paths exclude each other. It also missed that a table was the handler's own once the table around it had been replaced.

**Fix.** Only a wait on every path counts, and a table inside a replaced one is the handler's own.

**Cost.** An edit after a wait that only some paths have is accepted, as in 0.4.0, and raises `conflict` on those paths.

**What is left.** A second tester found that an edit of the handler's own deep copy of a table is refused after a call, since the walk takes the copy's entries for the state's. That has a marked test. A row that is guarded by its own busy flag is still refused after a sleep, since a plain write could change it. Getting the row again mends the script, and the changelog says so. The refusal stays because the old bug took payments for nothing.

**Test.** `an_edit_passes_if_it_need_not_fail` in `crates/script/tests/engine/stale_edits.rs`. The tester's script showed the same shapes refused without the fix.
