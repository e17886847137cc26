# Bug 2100: a cluster of the older format took a newer backup

**Fixed.** A tester of the operator's tools found it on real processes. A standby that 0.2.0 had founded restored a backup of format 7 and exited with 0. Its scripts then ran under the old rule for tables, and its versions did not leap.

**Cause.** The command compared the file's format only with its own, and not with the cluster's.

**Fix.** It refuses before its first change, and names `upgrade finish`.

**Cost.** A standby must finish its upgrade too.

**Test.** `a_cluster_whose_upgrade_is_unfinished_refuses_a_newer_backup` in `crates/cli/tests/upgrade/main.rs`.
