# Bug 4701: a restore that could not save the new token exited with 0

**Fixed.** A tester of the operator's tools showed it with a read-only folder. The old token had ended, and its successor was only on standard error.

**Cause.** `restore` printed a warning, but did not note the lost file as `token` does.

**Fix.** It notes it, and so exits with 4. The other commands that write a token already did.

**Test.** `a_restore_that_cannot_save_the_new_token_exits_with_4` in `crates/cli/tests/http/tokens.rs`.

**Cost.** None.
