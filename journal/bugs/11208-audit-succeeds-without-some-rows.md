# Bug 11208: `audit` exited with 0 although rows were missing, and refused a live copy

**Fixed.** Release 0.4.0 had it. A tester found it on real processes.

**How it showed.** It passed over a missing hour's file, and over times that a dead part had not copied. A misspelt name found nothing and succeeded. But one file that was shorter than its cursor said made it print nothing at all.

**Cause.** Only each part's newest file was recorded, and nothing asked how far the cursors had come. Any flaw ended the whole search.

**Fix.** Each part lists its finished files with their lengths and spans. A shard's last page has its present time, so a cursor says until when it is complete. `audit` prints the rows of every frame that passes its checksum, and names the rest.

**Test.** `audit_prints_what_a_copy_has_and_fails_for_whatever_it_lacks` and `audit_fails_for_a_time_that_some_part_has_not_reached`, in `http/archive_folder.rs`.

**Cost.** An idle archiver now writes its cursor each second. `--until` with the present time exits with 1. A file that was lost from a folder of 0.4.0 before the upgrade goes unseen. On a slow line `rclone` copies the growing file only with `--local-no-check-updated`, which the manual now names.
