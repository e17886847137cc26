# Bug 11000: ordinary Luau ended with `conflict` after it had paid

**Fixed.** Version 0.4.0 has it. A tester found it on real nodes, in four forms.

**How it showed.** At an idle object, a handler made a write and then failed with "used more of it than its code showed". `pcall` could not catch that.

**Cause.** The walk of reaches was wrong about the handler, and any such mistake was fatal.

| The handler | The walk |
|---|---|
| Loops over `{ red = 0, blue = 0 }` | Took each 0 in a template for a field that is set later. It also took the reset of those fields for a count, and a lottery paid 605 for 105 in silence. |
| Fills a list of legs after a wait | Looked only at the elements that the list had |
| Edits a row through the field that it has put it in | Forgot the alias. `two_ways` then found the same for a row that an earlier turn had put there. |
| Uses a store that a branch of `world.all` has returned | Took finished branches' results for data, unchecked |
| Passes six values from `table.unpack` | Padded five results with nil |
| Edits the table behind an `__index` | Saw only the first table's edits |
| Uses a store from a shared variable, and then sleeps | Stopped at the sleep before it had checked that variable |

**Fix.** Each gap is mended, and [a miss now costs only time](../records-of-uses.md). A count is checked as it runs.

**Tests.** `records-of-uses.test.luau`, `two_ways`, and the stories named `misses`.

**Cost.** A few more handlers hold, or keep a row as changed that they only read.
