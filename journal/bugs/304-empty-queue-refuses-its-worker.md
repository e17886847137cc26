# Bug 304: a worker that had seen an empty queue could not take its head

**Partly fixed.** Found by a sweep of seeds. In seed 11107857 a handler found `#queue` to be 0, slept, and got `conflict` from `table.remove(queue, 1)`, after its effect. Release 62b93f0 served it.

**Cause.** A length is noted as a read of the place past the list's end. The guard of [bug 26](26-lost-updates.md) refuses to remove a changed element that the handler has read, and took that place for one.

**Fix.** A place that was last found empty holds no element that the handler can have meant. An index that comes from an earlier look is still judged.

**Test.** `crates/cli/tests/bugs/sleeps-and-queues.test.luau`, whose first case failed before the fix.

**Cost.** None.

**Independent review.** Six more shapes were run. An element that was read, and an index from an earlier look, are still guarded.

## What no fix can serve

A handler that fills the empty place itself, sleeps and removes place 1 can take a rival's element, as on 62b93f0.
Refusing that was built and dropped: it would also refuse a worker that joins a bounded queue and takes whichever job is first, which is the same code.
The test's last two cases run that one program. One requires the rival's job to be taken, and the other, which is marked, requires it to stay. No guard can pass both, so no fix is left to try.
