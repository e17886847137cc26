# Bug 11201: the archiver's own clock pruned the archive, and dated its backups

**Fixed.** Release 0.4.0 had it. A tester found it on real processes.

**How it showed.** One backup with a clock 31 days fast deleted every earlier one. A clock that was a day fast once kept the archive's age at 0. With a slow clock, `--at` took a backup that held a later theft, and `audit --since` skipped files.

**Cause.** The stamp, the horizon and the names of the history's files all came from the command's clock. Rows have the nodes' clocks.

**Fix.** `backup/clocks.rs` reads the shards' times after each cut. Only what is old by both the median of those and the command's clock is pruned. Each history file has the span of its rows. [The design](../archive-identity.md#time) has the rest.

**Test.** `the_archivers_own_clock_neither_prunes_nor_dates_a_backup_nor_hides_a_row` and `a_fast_clock_in_the_cluster_prunes_nothing_and_a_time_in_doubt_is_refused`, in `http/archive_folder.rs`.

**Cost.** One more round of requests after each cut.
