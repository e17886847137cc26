# Bug 335: a late call back never reached a start that had caught its timeout

**How it showed.** In generated programs, an `_init` made a call under `pcall` and raised its `timeout` again. The callee, which had only been slow, then called back.
The object never started, long after every fault had healed. 62b93f0 let no call back into a start at all.

**Cause.** Between its tries such a start was not waiting for the letter, so the call back counted as any other event. It stood behind the next try, which waited for the callee, and was
refused when that timed out. A start that had not caught the error went on waiting, and had no such trouble.

**Fix** (`owner/stalls.rs`). A stalled handler always waits for a letter that may yet apply, whether or not it catches the timeout.

**Tests.** The two of this number in `crates/cli/tests/bugs/starts-recover.test.luau`.

**Cost.** The next try of such a start has only what is left of the call's timeout.

**Independent review.** In 192 cases the call back came from 10 ms before the timeout to 2.2 s after it, into four styles of `_init`, of the callee's creator or another, with a crash at either end or none.
Each started, heard the answer and paid once.
