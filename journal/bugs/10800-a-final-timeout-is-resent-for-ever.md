# Bug 10800: the advice for a timeout could loop for ever

**Fixed.** A model that had read only the manual found it, in [a trial of the manual](../manual.md#a-trial-by-a-newcomer).

**How it showed.** Three members of a buyer's shard were paused during a purchase with a key. The shop's handler ran, its trade timed out, and the key kept that error as its outcome.
The command line said so, and in the same message advised running the command again with that key. It exited with 3, which means the same. Every resend got the same answer, so a program that obeyed never sold.

**Cause.** The command line took every `timeout` for a doubt. Python and TypeScript knew better, but did not export the class that says so, and only the HTTP page described the case.

**Fix.** `doubt::is_in_doubt` decides both the advice and the exit code. A final timeout exits with 1, and advises a new key unless the handler had an effect. `--json` keeps the error's `cause`. Both libraries export `FinalError`.

Another code for a final timeout would be plainer, but keys have stored the code, and released clients would not know a new one.

**Tests.** `a_timeout_that_is_its_keys_outcome_is_not_to_be_resent` in `crates/cli/tests/everyday.rs`, and one in TypeScript's `resends.test.js`. Python's test of its manual runs the page's loop against a final timeout.
