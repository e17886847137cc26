# Answering before the handler's end is saved

**Problem.** On separate machines a commit took 7 to 10 ms, and a script's write or call waited for three in a row: the
letter, the other object's change, and the handler's end. That stream had the standard mix's worst p99.

**Choice.** The third commit only records that the handler is over. If it is lost, the next owner sends the letter again,
gets the same receipt, and runs the last turn again. So the answer can go at once, provided that no second run of that
turn can do anything that the client was not told of.

| What could differ on a second run | So the answer still waits if |
|---|---|
| The state, the version, the time or a read | The last turn took any input but the receipt |
| The turn's changes could be lost | It assigned a field or made any call |
| The wait could time out, and a `pcall` could then give a refund | The wait was under any builtin, or inside `world.all` |
| That timeout could become the request's outcome | The request has a key, or comes from a script. Either may ask again. |

Since [bug 702](bugs/702-a-success-is-listed.md), the handler must also have let go of its object, and have no effect but that letter.

What remains is a `timeout` in the creator's log for an event that succeeded, after a failover that outlasts the call's
deadline. `crates/sim/tests/stories/early.rs` forces that history. The seeds rarely reach it, since their main script
catches every error.

**Result** (`32534ee`). Five nodes with 10 ms between them ran the mix at 2,000 a second, twice each. The second build was
not optimised, which at this rate shows only in the tail.

| | `write-or-call` p50 | p99 | `trade` p50, which has two commits |
|---|---|---|---|
| Before | 53.4, 53.3 ms | 56.9, 55.6 ms | 42.4, 42.4 ms |
| After | 42.9, 42.9 ms | 50.1, 45.4 ms | 42.6, 42.8 ms |

**Not built.** Sending the letter before it is saved would remove the first commit too. But a letter's number is its place in
the log, so a lost entry would leave a change that no owner remembers making.
