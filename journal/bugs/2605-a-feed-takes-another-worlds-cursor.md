# Bug 2605: `feed` takes the cursor of another world

**Open.** It was a lead of a tester of clients. Given the cursor file of a world that is not this one or its backup's, `feed` passes over that many entries and exits with 0. It refuses only if the feed is shorter.

**Cause.** The file holds only a number, and all new worlds count from 1.

**Not tried.** The last entry's `key` beside the number would tell, but 0.2.0's command and users' own readers take the whole file as the number. The world's id would not do, since a cursor must outlast a restore.

**Test.** `a_feed_refuses_the_cursor_of_another_world`, in `crates/cli/tests/mistakes.rs`, marked as a known bug.
