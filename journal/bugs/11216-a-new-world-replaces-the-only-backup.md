# Bug 11216: a backup of a new, empty world replaced the lost world's only backup

**Fixed.** Release 0.4.0 had it. A tester found it on real processes.

**How it showed.** A timer ran `backup` between `found` and `restore`. It saved no objects over the file, and exited with 0.

**Cause.** A backup named no world.

**Fix.** The header has the world's id. Another world's file is replaced only by a world that has been restored since, and is then kept under a second name. A file of 0.4.0 is kept in the same way, and an empty world cannot replace it.

**Test.** `a_backup_destroys_no_other_worlds_file`, in `http/backup.rs`.

**Cost.** One more file after the upgrade, and after each restore. Someone who founds worlds anew must remove the old file.
