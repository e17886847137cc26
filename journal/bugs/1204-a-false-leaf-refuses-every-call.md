# Bug 1204: a callee that was wrongly taken for a leaf refused every call

**Fixed.**

A tester of handlers found it. A callee built `{ set = save }` and called `record:set()`, which wrote. Each call got `conflict`, and a buyer paid three times for nothing.

**Cause.** The search followed only calls, and took a member for the lasting functions of its name. Iterators and metamethods escaped it too.

**Fix.** Every function that a handler can get hold of counts as called, also through tables, metatables, `self[key]` and `require`.

**Cost.** A handler that only mentions a function which writes is no leaf, so its callers hold their objects. `check` says the same of every example and workload as before.

The tests are in `crates/cli/tests/bugs/false-leaves.test.luau`.
