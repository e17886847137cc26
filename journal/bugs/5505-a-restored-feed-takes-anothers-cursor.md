# Bug 5505: a restored world took the cursor of another creator's feed

**Fixed.** A tester of the operator's tools found it by reading. `feed --cursor` would then skip the restored feed's entries up to that number.

**Cause.** The hidden file named only the cursor's entry. A restored feed lacks those that came after its backup, so there was nothing to compare.

**Fix.** The file names the creator too.

**The rest.** A restored world still took a cursor of the same creator's name from an unrelated world, if it had no entry with that number. A feed now refuses every such number, as [bug 2103](2103-a-sleepers-sale-is-posted-twice.md) describes. Where it does have that entry, the hidden file tells the two apart.

**Test.** `a_restored_world_refuses_the_cursor_of_another_creators_feed`, in `crates/cli/tests/http/restores.rs`.
