# Bug 533: a loop over a view passed for a second check, and a computed key did not

**Partly fixed.** The silent loss is mended. Some right writes are refused.

Found by an independent tester, in the fix of [bug 421](421-a-view-passes-for-a-second-check.md).

**How it showed.** After an effect, two handlers each found `votes.winner` empty, slept, picked the best other entry in a loop over a view, and set `winner`. Both succeeded, where 62b93f0 refused the second.
And `self.state.scores[tostring(id)] = copy[tostring(id)] + 1` got `conflict`, where 62b93f0 served it.

**Cause.** A loop was taken to yield every entry, so a use of any passed for a look at `winner`. And each result of an operator or a call had a spelling of its own, which never matched the write's key.

**Fix** (`bytecode/route.rs` and `makings.rs`). A loop yields the value only if the write is by that loop's key. That holds for a view and a copy, and for the table itself if the first look named the value as the write does.
Keys are compared by how they are made: through operators, interpolation and the builtins that Luau calls fast, all of which make the same of the same sources.

Two results of one call had one spelling, so `local a, b = f(); self.state[a] = view[b]` passed too. They now differ.

A second fix served three more kinds. Builtins are known by their names, so `string.format` and its like make one key twice. A helper's parameter leads back to its caller's key.
And inside `if who == "ada"`, the loop's key is that name.

**Now [refused at deploy](../check-of-sleeps.md).** A key that the script's own function makes twice is never taken for the write's, since the function may count or draw. Nor are those that [bug 545](545-keys-from-branches-pass-for-each-other.md)'s fix tells apart,
or a loop's key that is tested in another way. Proving a function pure needs a search of the whole script, which was not built: a mistake there would lose updates, where this only raises `conflict`.

A loop over the table itself still passes after a check that names the entry in another way than the write does. That is the second shape of [bug 26](26-lost-updates.md).

**Test.** `crates/cli/tests/bugs/sleeps-and-computed-keys.test.luau`. Without the fix, 41 of its 65 unmarked cases fail.
Bug 421's test required that both handlers get one seat if a loop tests all values for something else. That is a lost update, and it now requires that one does.

**Cost.** After an effect, a check and a sleep, a write that is made in a loop over a copy gets `conflict` if a rival has changed the value, unless it is by the loop's key. That includes a table that the loop
rebuilds or filters, and that is then assigned whole. 62b93f0 served those, and lost the update in the wrong ones. A loop over the table itself may still rebuild it.

**Independent review.** On real processes the seven first cases were right, as were 44 of 50 further ones. Keys that branches make can pass for each other and lose an update, as on 62b93f0. So do two keys that an `if` gives the same default, and, since this fix, `tostring` of two comparisons.
So does a key that is read from a table's field which changes before the write. A loop over a copy that writes by its key through a helper now gets `conflict`, where 62b93f0 served it.

**Independent review of the second fix.** On real processes, right writes by `string.format`, by `lower`, through a helper in a loop, and inside `if key == to` are now served. `put(t, to, get(copy, to) + 1)`, with two helpers, still gets `conflict`.
