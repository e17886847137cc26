# Bug 2304: a start that had changed something repeated a lost `if_version` for ever

**Partly fixed.** A review of the causes predicted it, and it was left over from [bug 1310](1310-starts-that-never-end.md).

**How it showed.** Lockers each set a field, read a desk and took its next number by a conditional write. All but one stayed closed.

**Cause.** The turn that made the write was saved, with its view. It could not run again, so each try made the same write.

**Fix.** The next try reads the target afresh, and is replayed with that view in its notes (`script/src/revision.rs`, `running/lost_races.rs`). The replay's fingerprints show whether it would have done the same.
Only the write and the values of the last turn's fields may differ, and those fields are amended. Pauses after a `conflict` now vary, or the losers would meet at every try.

| Not chosen | Why |
|---|---|
| Run the start from its first line | `amount *= 100` would happen twice |
| Undo its fields, and begin anew | The log lacks the values from before, and timers, sends and calls cannot be undone |
| Make the write with the new version | It would overwrite the rival's change |

A start that has passed the old view on, as in a send, stays stalled, and its error advises a loop. So does one whose write has a key, or whose version came from a count.

**Why no rule opens the first of those.** Its saved turn has told others "my number is 1", and a rival has taken 1. Each way on is a wrong result that no one would hear of:

| It goes on | What is wrong |
|---|---|
| With the old number | Two objects have it, and the rival's write is lost |
| With a new number | Its send or timer has named the rival's |
| From its first line | That too, and its other effects happen twice |
| By opening without the rest | Events run on state that is half made |

Only its author can choose, so it waits for a deploy, and a test shows that the advised one opens it. To hold the send back until the write has landed would be a new rule for all handlers' turns.
A key or a count could be revised as a view is. That was left, since each needs a further case in the replay, and the same deploy mends them.

**Tests.** `starts-that-lose-a-race.test.luau`.

**Cost.** Each such try takes a fresh read and one more replay. A reader of the closed object can see a field's first value.
