# Bug 11204: an archiver whose folder had gone saved backups that nothing could read

**Fixed.** Release 0.4.0 had it. A tester found it on real processes.

**How it showed.** The folder was moved aside, and the archiver made its path again with no label. The age stayed at a second. If only the hour's history file was moved, later rows were written behind a run of zeros.

**Cause.** `make_folder` made every missing parent, the label was read only at start, and an append made its file if that was missing.

**Fix.** The label and its id are checked before each append and each backup, and again before the shards hear of a backup. A file that has lost bytes is left alone and stays listed, and the archiver goes on in another.

**Test.** `an_archiver_writes_nothing_while_its_folder_is_away_and_ends_if_it_is_replaced` and `an_archiver_whose_file_is_moved_away_goes_on_in_another`, in `http/archive_folder.rs`.

**Not taken.** Exiting when the folder is gone. A service manager would restart the archiver, which would then begin a new archive under the empty mount point and silence the alert.

**Cost.** One small read for each append.
