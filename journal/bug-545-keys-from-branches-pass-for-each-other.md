# Bug 545: keys that branches make passed for each other, and an update was lost

Found by an independent tester, on real processes. 62b93f0 has it too.

**How it showed.** Two handlers had an effect, checked `t[to]`, slept, and set it from `copy[from]`. Both were served, 10 times of 10, if an `if` had given both keys the same default,
or if both were `tostring` of a comparison. So they were if both keys were `at.key`, and that field changed in between. `check` warns of none.

**Cause.** A copy counts as a second check if it is read by a key that is made as the write's is. `bytecode/flow.rs` kept each register's last making in the order of the code, and knew nothing of branches, loops or stores.
Reading found one more: a method's result was known by its receiver and first argument alone, so two calls of `ids:take(1)` were one key.

**Fix.** `bytecode/makings.rs` now works out the makings, and only when a copy or a view is judged.

| Value | Its making |
|---|---|
| A register that is set in a branch or a loop | Is new where the paths meet |
| A field, an element or a length | Is new after a store that may hit it, or a call that is given its table |
| What `self` leads to | Is new after any call that may wait |
| An upvalue, or what a closure shares | Is new after a call of the script's own code |
| A call's result | Is its own, unless the function is a builtin that makes the same of the same arguments |

Joining alone would have refused a loop that picks the best key for a write after it. So the write's key also matches what a finished loop last moved into it.

Handlers that a release began are not asked this question, so they replay as before.

**Test.** `crates/cli/tests/bugs/533-loops-and-computed-keys.test.luau`, from `crosses` on. Of its 15 wrong programs, 14 lost the update before the fix. Seven right ones must still be served.

**Cost.** After an effect, a check and a sleep, a right write from a copy gets `conflict` if its key is made twice by an `if` or a comparison, or is a field that is read twice with a call between that could have changed it.
62b93f0 served those. A key in a local is always safe. No format changed.

**Limits.** The search knows tables by how the code gets to them. A field that is changed through a second name, by a computed key or in a call, still passes for the same key. So does a value that a loop carries from one round's key to the next's.
