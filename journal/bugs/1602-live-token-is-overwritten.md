# Bug 1602: commands overwrote the live operator token

**Found by** a tester of the operator's tools, and a review for `--client-file`.

**How it showed.** `cluster-file --out` put a rotated token back. `token recover` under an old key wrote a dead token. `--client-file cluster.json` replaced the operator's token with a client's. With a file that could not be written, `rotate` ended the old token and exited with 1.

**Cause.** Each wrote its file without a look at what it replaced, and only after the change.

**The fix.** `cluster-file` keeps the file's operator token unless the cluster calls it revoked. A new token must still be listed before it is printed or saved. Files are tried before the change, and a later failure exits with 4.

**Tests.** `a_dead_token_never_replaces_the_live_one_in_the_clusters_file`, `recovering_under_an_old_key_keeps_the_live_token` and `a_bad_client_file_is_refused_before_any_token_changes` in `crates/cli/tests/mistakes.rs`.

**Cost.** One more read for each new token.
