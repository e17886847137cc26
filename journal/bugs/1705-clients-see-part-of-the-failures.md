# Bug 1705: Python and TypeScript list 1,000 failures and retry 10,000, with no sign of more

**Found by** a tester of the tools.

`failed` gives the latest 1,000. `retry_failed` stops at 10,000, or at 10 MiB. A program that handles each of `failed` and then calls `clear_failed` forgets some that it never saw.

**Cause.** Both clients drop the answer's `earlier`, and make one request. The command line goes on up to the last number that its first answer names.

**Fix.** The list's route takes `?before=`. An answer to a retry or clearing of all names the `last` number, and those routes take `?through=`. Both clients go on as the command line does, under the same keys. A plain loop until the count is 0 would never end for sends that fail again.

**Tests.** Python's `test_failures.py`, and TypeScript's `failures.test.js`.

**Cost.** One more request for each retry or clearing of all, and each request has a whole timeout. `?before=` needs format 8, so until an upgrade is finished `failed` is `refused` for a list of over 1,000.
