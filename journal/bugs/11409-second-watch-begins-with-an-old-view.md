# Bug 11409: a second watch began with an old view

**Fixed.** 0.4.0 has it. A tester found it (`clients-8/c-watch-begins-with-an-old-view`).

**How it showed.** With machines 100 ms apart, 5 of 12 second watches in C began with a view that lacked an acknowledged write.

**Cause.** A stream that joined a follow got the last view that the client had had.

**Fix.** The Rust client, and so C and C#, holds such a stream's updates until a fresh read has caught the follow up. Moving the gateway's `Views` into `api` would have left Rust with the bug, and would have needed timers on the game's polling thread. The gateway keeps its own reads, since they are made with each caller's rights.

**Test.** `a_second_stream_begins_with_the_view_that_its_read_has_brought_and_loses_no_emit`, and a case in `cases.test.js`.

**Cost.** One read for each object that is followed a second time.
