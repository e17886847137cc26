# Bug 11207: `--at 2027-01-10T08-15` meant 23:00

**Fixed.** Release 0.4.0 had it. A tester found it on real processes.

**How it showed.** An operator typed a time in the form of the backups' names, and the restore held a later theft.

**Cause.** ISO 8601 lets an hour alone have an offset.

**Fix.** An offset must follow minutes. A backup's whole name is taken as its time.

**Test.** `a_backup_can_be_chosen_by_its_name_and_minutes_are_not_read_as_an_offset`, in `http/archive_folder.rs`.

**Cost.** None.
