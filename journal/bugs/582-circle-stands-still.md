# Bug 582: two objects that call each other in mid-work stand still until a timeout

**Fixed** by [the gate](../gate.md) and its [knocks and tracers](../circles.md). The later shop now knocks first, and both are served. The rest of this page is from before.

Found by the fault harness. 62b93f0 has it too.

**How it showed.** With no fault, `fair-shares` failed in the harness's runs with seeds 44 and 45, on bab7c241 and on 84252f0a. One to five requests of a run timed out after 2 s.
The first guess was that a delete had been refused under [bug 523's](523-removal-cuts-a-handler-in-half.md) new rule. But every delete succeeded, and the greedy creator had no part in it.

**Cause.** Each run had drawn a market whose shops change a field, call each other, and then use their own object again. Two such visits came within 5 ms.
Each call waits for the other shop's claim, and neither holder can let go. So one call times out, and the shops' other events wait for that. This was read from the records and the drawn scripts, and then shown with a small script.

**Why it stays.** Both handlers have had an effect, so neither can be undone, and no order of whole handlers serves both calls. To serve either would show it a handler half done.
Two ways to shorten the wait have not been tried: to refuse one call as soon as the circle is seen, or to have such callers ask their callees first. Both changes to claims that were made for [bug 560](560-timer-set-after-its-cancel.md) broke other circles.

**Test.** `crates/cli/tests/bugs/circles-that-use-a-field-again.test.luau`, whose second case is marked.
