# Bug 37: the compiler folded a field that a metamethod had changed

**How it showed.** `local bag = { n = 1 }; local _ = filler + bag; return bag.n` gave 1, although `__add` had set `bag.n` to 5.

**Cause.** Luau 0.747 has the fix, behind the flag `LuauCompileTableFoldFix`, which is off.

**Fix.** The flag is set before the first compile. The other flags whose names or code suggest a fix were read, and are left off:

| Flags | Why |
|---|---|
| `LuauCompileLoopUnrollNegativeZero`, `LuauCompileRemoveStatLocalLoop` | They concern unrolling and inlining, which the level of optimisation here does not do |
| `LuauCompileMoveElisionFix` | Nothing reads it |
| `LuauPcallErrorContinuationReentry` | It concerns continuations that scripts cannot make |
| `LuauGcHeapShrinkFix` | It concerns Luau's own pacing of the collector, which is not used |
| `FixMathNoisePrecision` | It would change `math.noise` under suspended handlers |

**Test.** `a_field_that_a_metamethod_has_changed_is_not_folded` in `crates/script/tests/engine/compiling.rs`.

**Cost.** Stored bytecode is not compiled again, so its suspended handlers replay as they ran, and a script that has the fault
keeps it until it is deployed again. A restore does compile again, so a handler that had acted on a wrongly folded value would fail its replay there.
A backup therefore holds a digest of each handler's bytecode. Unless today's compiler gives the same, that handler's code is compiled with the flag off, and kept
under another hash if it differs. `a_restored_handler_gets_the_folding_that_it_had` tests that. Such a handler's code is compiled twice.

An independent review changed the field through `__newindex`, `__len`, `__iter`, and another table's `__add`, `__index` and `__concat`. Each read the new value.

**Independent review.** Handlers that had stored a wrongly folded field were suspended by the real releases. All finished on main: from the folder, from the release's backup, from main's, and from a backup of the restored world.
But the same source, deployed again, shared its hash with the old code, which is [bug 344](344-two-codes-under-one-hash.md).
