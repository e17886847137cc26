# Bug 567: an event that has only slept is lost when its owner changes

**Fixed.** A handler is now logged at its first sleep. See [drafts](../drafts.md). The rest of this page is from before that. Found by an independent tester. Release 62b93f0 has it too. Its caller was told `timeout` and nothing was done, so no answer is wrong and no acknowledged change is lost.

**How it shows.** An event sleeps before its first change, and its caller times out. The owner is stopped. The manual said that such a handler runs to its end, but none of 20 did.

**Cause.** A handler with no effect is in no log. Its client sends it again to a new owner, and this client has given up.

**Why it stays.** Two fixes were weighed, and neither was built.

| Way | What it costs |
|---|---|
| Log every handler that sleeps, or that sleeps past its deadline | A loop that polls with short sleeps would log a record at each turn. One that never ends would outlive every restart, and be in every backup. |
| Log only its start, once it sleeps past its deadline | A new owner would sleep all over again, with no place in its client's order. It would miss a script's call, whose deadline its callee does not know. |

Both put a request that has done nothing into the log, which the rules for resends, keys and backups have never had to meet from a live owner.

**Test.** `crates/cli/tests/bugs/sleeps-through-a-failover.test.luau`, whose second case is marked.
