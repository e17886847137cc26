# Bug 11203: an archive with no backup raised no alert

**Fixed.** Release 0.4.0 had it. A tester found it on real processes.

**How it showed.** The age stayed 0 if a part never started, and after a restore, whose world is refused the old folder.

**Cause.** Only a complete backup set the time that the age counts from, and no time was reported as an age of 0.

**Fix.** An archiver's first request sets that time to the start of 1970. A restore from an archive sets it to its backup's time. A part whose history is ten minutes behind holds it back.

**Test.** `an_archive_with_no_backup_is_too_old_and_so_in_time_is_that_of_a_restored_world`, in `http/archive_folder.rs`.

**Cost.** The alert fires during a first backup that takes over a minute.
