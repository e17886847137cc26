# Bug 1705: Python and TypeScript list 1,000 failures and retry 10,000, with no sign of more

**Open.** Found by a tester of the tools.

`failed` gives the latest 1,000. `retry_failed` stops at 10,000, or at 10 MiB. A program that handles each of `failed` and then calls `clear_failed` forgets some that it never saw.

**Cause.** Both clients drop the answer's `earlier`, and make one request. The command line goes on up to the last number that its first answer names.

**What was considered.** A plain loop until the count is 0 would never end for sends that fail again, so the clients need that last number too.

**Test.** Python's `test_failures.py`, marked as expected to fail.
