# Bug 545: keys that branches make pass for each other, and an update is lost

**Open.** 62b93f0 has it too.

**How it showed.** Found by an independent tester, on real processes. Two handlers had an effect, checked `t[to]`, slept, and set it from `copy[from]`. Both were served, 10 times of 10, if an `if` had given both keys the same default,
or if both were `tostring` of a comparison. The second shape was refused between the fixes of bugs 421 and 533. `check` warns of neither.

**Cause,** by reading. `bytecode/flow.rs` keeps a register's last making in the order of the code, and does not join branches. So both keys seem to be the same constant, and the copy passes for a second check.

**Left to try.** Treat a register that two paths make differently as unknown. No fix has been tried. A key that is read from a field which changes before the write is a third shape, with no test.

**Test.** Two cases in `crates/cli/tests/bugs/533-loops-and-computed-keys.test.luau`, marked.
