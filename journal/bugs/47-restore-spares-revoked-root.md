# Bug 47: a restore could leave a revoked root token working

**How it showed.** A backup that listed no token was restored under the old credentials, with a token from `token recover`. The leaked
root token worked, while the command said that old tokens did not.

**Cause.** `restore` guessed whether the credentials were the old ones, from the listed tokens and the one that took the backup.

**Fix.** The file's first line names the credentials. If a file does not and lists no token, a restore with any token but the root
takes the credentials for the old ones, and ends every token.

**Test.** `a_restore_with_a_recovered_token_ends_the_root_token_though_the_backup_lists_none` in `crates/cli/tests/http/tokens.rs`.

**Cost.** Backups have format 5, and `backup` makes one HTTP request. Restoring such an earlier file into a cluster with new credentials
replaces the operator's token, unless that is the root.
