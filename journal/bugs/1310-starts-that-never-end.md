# Bug 1310: three kinds of start kept their object closed for good

**Fixed.** A tester of handlers found them.

| How it showed | Cause | Fix |
|---|---|---|
| Two `_upgrade`s that called each other timed out for ever | No tracer left from a call that was parked behind a start | One leaves every 100 ms, and one call gets `conflict` |
| An `_init` that lost a race for `if_version` repeated the old version | Any posted letter counted as an effect | A start that has left nothing behind begins anew |
| A branch's `not_found` came back at every try | It was saved with another branch's call | In a start, an error that nothing will catch fails the turn at once |

Running one upgrade's call inside the other would open both with no error, but would show it state of the old shape.
An `_init` that also changes its object before such a write is [bug 2304](2304-a-start-repeats-a-lost-write.md).

**Tests.** `starts-come-to-an-end.test.luau`.

**Cost.** A start's `world.all` raises the error that comes first in time, and not in its list.
