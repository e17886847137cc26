# Bug 2200: a sleeper oversold by a send or a timer to its own object

**Fixed.**

A tester of the fix of [1201](1201-the-check-of-sleeps-misses-updates.md) found it. A handler tested its stock, slept, and had another of its handlers take one by `world.send(self.id, ...)` or `world.after`. Two buyers got the last one.

**Cause.** The check of sleeps followed a call or write to the handler's own object, and nothing that runs later.

**Fix.** It also follows a send to `self.id`, a timer and a reply, and what those ask for in turn (`gaps/later.rs`). Their changes are judged against the sleeper's old tests, unless their own test of the place lets them.
A stored sleeper starts again if the value has changed. The first fix stopped every one that had had an effect, and a tester showed a paid round that then never ended. [2213](2213-any-flag-excuses-a-later-handler.md) has the rule for those.

**Cost.** A longer walk for such sleepers. Two handlers with no sleep can still both pass a test before either's timer runs, as they would if they ran one at a time.

The tests are in `gaps/refused.luau`, and `no_sleeper_has_a_later_handler_oversell` in `random_sleepers.rs`, both in `crates/script/tests/engine`.
