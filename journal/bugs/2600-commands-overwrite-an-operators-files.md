# Bug 2600: commands overwrote the live token and the cluster's secret

**Fixed.** A tester of the operator's tools found it on real processes. `up` replaced the only live token in `cluster.json` with a dead one. `backup` and `--client-file` replaced any file that they were given, the cluster's secret included, and exited with 0.

**Cause.** The fix of [bug 1602](1602-live-token-is-overwritten.md) guarded only the paths that had been reported.

**Fix.** One check serves each command that writes a file which its user names: the file must be missing, empty or of the same kind. `up` keeps the earlier file as `starting.json`, and keeps its token unless the cluster calls it revoked.

**Cost.** A backup that was compressed in place must be removed before the next.

**Tests.** `up_keeps_whichever_operator_token_is_live` and `a_file_is_replaced_only_by_one_of_its_kind` in `crates/cli/tests/mistakes.rs`.
