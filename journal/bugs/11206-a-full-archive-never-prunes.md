# Bug 11206: an archive on a full disk never pruned

**Fixed.** Release 0.4.0 had it. A tester found it on real processes.

**How it showed.** Three runs with a lower `--keep-days` all failed, removed nothing, and each left a folder.

**Cause.** Pruning came only after a complete backup, and was done by whichever part finished last.

**Fix.** The first part prunes after each cut, before it writes anything. It also removes backups that were given up.

**Test.** `a_folder_keeps_its_days_and_one_that_has_none_is_not_pruned` prunes in a run whose backup never counts. No test fills a disk.

**Cost.** What a backup makes needless stays until the next one. The history's files are pruned only if the label can still be written.
