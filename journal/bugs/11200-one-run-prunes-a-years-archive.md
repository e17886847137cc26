# Bug 11200: one run without `--keep-days` cut a year's archive to 30 days

**Fixed.** Release 0.4.0 had it. A tester found it on real processes.

**How it showed.** A timer archived with `--keep-days 365`. The manual's own `archive DIR --once` then deleted all that was over 30 days old, and said only that it had saved a backup.

**Cause.** Each run pruned by its own option, and the folder did not record any.

**Fix.** The label has the days, and only the option changes them. A folder of 0.4.0 has none, and is not pruned. Every removal is printed. The last sound backup from before the days stays, so that all of them can be restored.

**Test.** `a_folder_keeps_its_days_and_one_that_has_none_is_not_pruned` and `pruning_keeps_a_sound_backup_if_the_newer_ones_are_damaged`, in `http/archive_folder.rs`.

**Cost.** A folder of 0.4.0 grows until its operator gives the option once. Each pruning of backups first reads the oldest chain that stays.
