# Bug 11210: `archive` reported an increment that could not be restored

**Fixed.** Release 0.4.0 had it. It was found by reading, while the archive's other bugs were mended.

**How it showed.** With one bit flipped in the whole backup, every increment for the next hour was saved with exit code 0, and reset the archive's age. No restore could use them.

**Cause.** Only the lengths of the earlier files were checked.

**Fix.** Each part checks the hashes of all that its shards rest on, and saves them whole if one is wrong. It reads its new file back before it writes the index. A restore checks only the pieces that it needs.

**Test.** `an_increment_does_not_rest_on_a_damaged_backup`, in `http/archive_folder.rs`.

**Cost.** Each increment reads the part's share of the chain, which is about 17 bytes for each small object. The time was not measured.
