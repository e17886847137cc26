# Bug 11218: a share without modes, and a cursor with a byte order mark, were refused

**Fixed.** Release 0.4.0 had it. A tester found it on real processes.

**How it showed.** `archive` said that it could not write to a file system that refuses `chmod`. `feed` called a cursor invalid that an editor had saved with a mark.

**Cause.** A failed `chmod` counted as a failed write. The cursor's reader did not strip the mark, as those of other typed files do.

**Fix.** A file that cannot be given its mode is used if it or its folder is private already, and otherwise the error names the cause. The mark is stripped.

**Test.** `an_archive_can_be_on_a_share_without_modes_if_that_is_private` in `http/archive_folder.rs`, and the test in `everyday/cursor.rs`.

**Cost.** None.
