# Bug 3302: a reader that changes nothing could have a write time out

**Partly fixed.** It stays open for a reader whose targets never stop changing. Version 0.3.0 has it. [`far` still fails](../provisional-views.md#the-history-check), now for slow readers.

**How it showed.** A `compare` of the history check's `far` reads its cell's state, and then makes three fresh reads. Rivals outdated it twice, so it took the gate for all three, with 40 ms between nodes. Other readers queued behind it.
A `push` to that cell allows 400 ms, of which its own trips take 120 to 160. About one in a hundred got `timeout`, tried again under its key, and applied once.

**Cause.** A handler's answer may not pair its object's old state with a view that follows a later write to that state. So on a busy object the reader must keep writes out from its first fresh read to its last.
A plain write then went before the next reader, but a call waited for the whole queue.

**Fix.** The reader makes all its reads in one round trip, with [provisional views](../provisional-views.md). Writes and one-turn handlers go between any two tries. That page has the options and the figures.

**What it cannot do.** If the objects that are read change in every round trip, the reader goes back to one read after another after twelve tries, and keeps writes out for that long. A handler that never ended would be worse.

**Test.** `writes-behind-a-reader.test.luau`. Five of its cases fail without the fix, and a marked one shows what remains.
