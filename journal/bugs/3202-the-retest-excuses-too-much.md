# Bug 3202: the retest of stored sleepers let some oversell

**Fixed.** A tester of the fixes of [2214](2214-another-search-passes-for-a-repeat.md) and [2215](2215-a-right-stored-sleeper-is-stopped.md) found it.

| It passed | Cause | Fix |
|---|---|---|
| A cost that doubles in each round | Only the first rounds' formulas were known | What a loop assigns is unknown |
| `stock -= 1` after `stock ~= 0` | Far below 0 that test holds too, so the step seemed to lead away from it | Only a comparison with a limit has a direction |
| A test of edited arguments | `table.remove` did not count as an edit | It does |
| `sold + held < 2` | The other field was taken as it was | The test must hold with the old and with the new |
| A bounded step in a helper, before a `break`, or beside another | The walk guessed what rested on the test | All that follows the test counts |
| A maximum in place of a sum, or a search that breaks early | All loops' results were spelled alike | The two loops must have the same steps |
| `math.clamp(n, 1, stock)` | It raises at 0, but was no test | It is one |

**Cost.** Some right handlers are now stopped, which is [bug 4200](4200-an-unknown-test-stops-a-right-sleeper.md).

The tests are `no_excuse_lets_a_stored_sleeper_pass_its_limit` and the next, in `crates/script/tests/engine/gaps.rs`.
