# Bug 201: a handler that 5364db3 suspended was ended half-way if it had caught an error

It was what was left of [bug 31](31-caught-conflict-fails-after-upgrade.md), and was found by an independent review.

**How it showed.** Under 5364db3, a handler caught an error with `pcall`, kept its message in the state, paid a coin and slept. The nodes were upgraded. The handler
was ended with "the handler took another path when replayed". That happened for `math.random(2, 1)`, `math.random(0)` and a function as the `args` of `world.send`.

**Cause.** Those messages have other words today, so the replay wrote other bytes. Some calls that were refused then succeed today, and the other way round.

**The search.** Errors from the host are in a handler's notes, so only the engine's own matter. Its string literals were compared between the three releases and main.
Then each of the four programs ran the same 52,332 calls under `pcall`: 98 builtins, `world` calls and operations, with odd arguments. 76422ca, 62b93f0 and main agreed on all.
5364db3 differed in these:

| In 5364db3 | Since |
|---|---|
| `pairs`, `next`, `math.random` and `math.randomseed` raised its own errors, and the last two took no text | Luau's errors |
| A vector was no value, and a list with a gap had other words | Vectors are values |
| `after`, `every` and `cancel` ignored a further argument | It names the timer |
| `world.store` did not exist | It does |
| `buffer`, `string.pack`, `table.maxn` and a few more were nil, which portable code asks | They exist |
| `%%b` in a pattern counted as `%b` | It does not |
| `getmetatable` showed a list's mark, which reading the code found | It gives nil |

**Fix.** A handler with that release's notes gets all of those back. Its notes do not say whether it went on under a later release, so a replay that fails is tried again with
76422ca's words, and then with today's. Once it is given a vector, which newer code may have stored, it gets the later rules. Otherwise it could not write back what it had read.

All strings of a VM share one table of methods, so such a handler still found `pack`, `packsize` and `unpack` there. Strings now get another metatable while it runs or its script loads.

**Tests.** `a_handler_of_5364db3_gets_the_words_that_it_had` and the two after it, and `a_handler_of_5364db3_finds_no_newer_method_of_a_string`, in `crates/script/tests/engine/releases.rs`.

**Cost.** Such a handler may be replayed three times, and its script is loaded once more, with the old globals.

**Independent review.** The real 5364db3 suspended 149 handlers, each of which had stored a value: caught errors, looks for builtins, globals of its own, borders of tables with gaps, and folded fields.
They were finished on main, from the folder and from a backup of it. Three were ended half-way: the one with a string's method, one that had read `world.store`, and one that had listed `world`.
The old globals now have a `world` without `store`. The review also found that a replay's second try forgot to keep its calls, which a start's callee needs in order to make them again after an outage.
`a_replay_that_needs_a_later_releases_words_still_gives_its_calls_for_a_retry` tests that.

A second review read those two changes. A handler that found `world.store` under a later release still finds it in the replay's second try, which has today's globals. No fault was found.

**Independent review.** The real 5364db3 suspended 30 handlers that had stored whether a string has `pack`. All finished on this build, through one more restart, and a new handler found `pack` meanwhile.
