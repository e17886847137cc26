# Bug 545: keys that branches make passed for each other, and an update was lost

**Partly fixed.** Found by an independent tester, on real processes. 62b93f0 has it too.

**How it showed.** Two handlers had an effect, checked `t[to]`, slept, and set it from `copy[from]`. Both were served, 10 times of 10, if an `if` had given both keys the same default,
or if both were `tostring` of a comparison. So they were if both keys were `at.key`, and that field changed in between. `check` warns of none.

**Cause.** A copy counts as a second check if it is read by a key that is made as the write's is. `bytecode/flow.rs` kept each register's last making in the order of the code, and knew nothing of branches, loops or stores.
Reading found one more: a method's result was known by its receiver and first argument alone, so two calls of `ids:take(1)` were one key.

**Fix.** `bytecode/makings.rs` now works out the makings, and only when a copy or a view is judged.

| Value | Its making |
|---|---|
| A register that is set in a branch or a loop | Is new where the paths meet |
| A field, an element, a length or an upvalue | Is new after a store that may hit it, in any table, or a call that may run the script's code. So it is after a wait, unless a parameter such as the event leads to it |
| A local that a closure shares | Is new after such a call |
| A call's result | Is its own, unless the function is a builtin that makes the same of the same arguments |

A first try knew tables by how the code gets to them, and so refused less. It missed a field that is changed through a second name.
Joining alone would have refused a loop that picks the best key for a write after it. So the write's key also matches what a finished loop last moved into it.

Handlers that a release began are not asked this question, so they replay as before.

**Test.** `crates/cli/tests/bugs/sleeps-and-computed-keys.test.luau`, from `crosses` on. Of its 18 wrong programs, 17 lost the update before the fix. Seven right ones must still be served.

**Cost.** After an effect, a check and a sleep, a right write from a copy gets `conflict` if its key is made twice by an `if` or a comparison, or is a field that is read twice with a helper's call, a wait, a loop or a store by a computed key between.
62b93f0 served those. A key in the function's own local is safe. No format changed.

## What is left

The search asks whether the code can take the entry from the copy, and not whether this run did. So a handler that reads it there only in a branch or a round that it skips still loses the update.
Two cases of the test run such code down each path. A copy is a plain table, whose reads leave no trace, so both runs look alike to the guard.

No fix is left to try for that. Refusing every read in a branch or a loop would refuse each loop that picks an entry, which the manual allows and the test requires.

A key that a metamethod or a buffer changes between its two makings passes too, as an independent tester found (bug 576). Builtins and fields are taken to run none of the script's code. Two cases are marked.
One fix is left, and was not built: match no key that is made twice in a script that names a metatable or a buffer. It would raise `conflict` after an effect for `copy[event.avatar]` in every script that has a class.

**Independent review.** On real processes the first six cases were right. Of 43 further wrong programs, 7 still lose the update, as they did before the fix and on 62b93f0.
In four a metamethod makes or changes the key, in one it is read from a buffer that changes, and in two the value comes from another round of a loop. Of 13 right programs, one is newly refused, as the cost says.
