# Bug 2201: the check of sleeps missed tests that were no plain condition

**Fixed.**

A tester of the fix of [1200](1200-a-restart-erases-a-sleep.md) found the first two, and a review of all that can steer a handler found the rest. With an effect before its sleep, each let two rivals through.

| The test | Cause | Fix |
|---|---|---|
| Of a loop's target | The loop was walked only once if its reads were on a line that had others | A round with any read is followed by another |
| `phases[self.state.stock]()` | Not seen as a test | Choosing a function is one |
| A count made by a loop | `count += 1` came from no read | What a round changes comes from a *tally* of the listing |
| `a and not f()` | Only a bare call on the right counted | Any that ends the expression does |
| `old == self.state.other` | Taken for asking whether a value is the same | Only at the same place |
| A lookup inside `pcall`, or a callback of `gsub` | Not seen as tests | They are |
| Of another object's answer to a value | The answer came from no read | It has a tally of each argument, which only a deploy refuses |

No two loops' tests are spelled the same, so a new search of the same entries counts as repeating an old one, if it can end its loop or set a variable.

**Cost.** A deploy refuses these shapes. An uncaught error is [bug 2211](2211-an-error-is-no-test.md).

The tests are in `gaps/refused.luau` and `random_sleepers.rs`, in `crates/script/tests/engine`. The latter found that the first fix of the fifth row let the same old comparison pass for a repeat.
