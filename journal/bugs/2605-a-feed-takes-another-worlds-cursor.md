# Bug 2605: `feed` took the cursor of another world

**Fixed.** It was a lead of a tester of clients. Given the cursor file of a world that is not this one or its backup's, `feed` passed over that many entries and exited with 0. It refused only if the feed was shorter.

**Cause.** The file holds only a number, and all new feeds count from 1.

**Fix.** A hidden file beside the cursor has the last entry's object and time. `feed` refuses to begin if the feed has another entry under that number. That also catches another creator's cursor.

**What was considered.** The cursor itself cannot hold more, since 0.2.0's command and users' own readers take the whole file as the number. The world's id would not do, since a cursor must outlast a restore.

**Cost.** One more sync for each page, and one more read at the start. A cursor with no such file, or whose number the feed lacks, is trusted as before.

**Test.** `a_feed_refuses_the_cursor_of_another_world`, in `crates/cli/tests/mistakes.rs`.
