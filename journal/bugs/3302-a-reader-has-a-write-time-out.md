# Bug 3302: a reader that changes nothing can have a write time out

**Open.** The history check's `far` finds it in most runs, with no fault.

**How it shows.** A `compare` reads its cell's state, and then makes three fresh reads. Rivals outdate it twice, so it takes the gate, for about 310 ms at 40 ms between nodes.
A `push` to that cell allows 400 ms, of which its own trips take 120 to 160. It gets `timeout`, tries again under its key, and applies once. That befell about one push in a hundred.

**Cause.** A handler's answer may not pair its object's old state with a view that follows a later write to that state. So on a busy object either the reader keeps writes out for all of its reads, or it never ends.

| Weighed | Why it was not built |
|---|---|
| The reader goes on with its old state | It would show a client's second write without the first, which the history check's scenes forbid |
| A script's letter takes the gate from a reader | Three letters a second would then time the reader out |
| The wait does not count towards a short `timeout_ms` | A script that allows 400 ms could wait for seconds |
| A letter takes the gate from each reader once | The reader's last try still holds for all of its reads, so the same push times out, only more seldom |

Not tried: have the reader fetch all of its objects at once under the gate, and then confirm their versions in order without it. That changes what a fresh read promises of its order, so it must start in the model.

**Test.** `writes-behind-a-reader.test.luau`, which is marked.
