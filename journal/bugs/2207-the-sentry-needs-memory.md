# Bug 2207: the sentry could not record a script that had used up the memory

**Fixed.**

A tester of guards found it, with [bug 1203](1203-the-check-of-sleeps-crashes-a-node.md). The node died with no record, so the script could strike again after each restart.

**Cause.** The sentry allocated its line, its log entry, a temporary file's name and the command for the restart.

**Fix.** It makes the buffer and the command, and opens the folder, when the node starts. It appends to the file, and writes its one line straight to standard error.

**Cost.** That line has no timestamp. The restarted node logs the usual warning.

The test is the fault `memory`, in `crates/server/tests/sentry.rs`.
