# Bug 11217: a backup that ended in zeros made `restore` and `export` abort

**Fixed.** Release 0.4.0 had it. A tester found it on real processes. Release 0.3.0 had it too.

**How it showed.** They read 2 GiB of zeros as one line, and ran out of memory.

**Cause.** A line had no bound.

**Fix.** A line of 256 MiB makes the file damaged. `audit` has such a bound too.

**Test.** `a_backup_that_ends_in_zeros_is_called_damaged`, in `http/archive_folder.rs`.

**Cost.** None.
