# Bug 3100: a backup by the old command passed the guard of formats

**Fixed.** A tester of the operator's tools found it on real processes.

**How it showed.** 0.2.0's `backup` saved a world whose upgrade was finished. The new `restore` took that file into a cluster that could still go back. Once it had, its scripts failed with a mismatch of bytecode.

**Cause.** The guard of [bug 2100](2100-an-older-cluster-takes-a-newer-backup.md) went by the header, and the old command writes its own format there.

**Fix.** A file that has a script under the new rule for tables counts as the new format.

**Weighed.** Owners could refuse the old command after the finish. A forgotten timer would then take no backups at all, where its files restore well with the new program.

**Cost.** None.

**Test.** `a_file_with_code_under_the_new_rule_counts_as_new_whatever_its_header_says` in `crates/world/src/backup/mod.rs`.
