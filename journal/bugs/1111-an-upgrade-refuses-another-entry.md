# Bug 1111: a paid handler of 7cc21189 got `conflict` for an entry that no one had changed

**Fixed.** A tester of the operator's tools found it.

A shop tested `orders[order]`, took the coins, and was waiting for a call at the upgrade. Another order changed meanwhile, and the shop could not record its own.

**Cause.** 7cc21189 judged each write by its entry. Its successor froze the whole table if any entry under a computed key had changed.

**Fix.** If only named entries of a field have changed during such a handler's write or call, each of its writes is watched, and only one to a changed entry is refused. The refusal is noted as 7cc21189 noted it, so replays need nothing new. Lists and tables in stores are still frozen whole.

Counting such changes as harmless would lose a rival's update. Comparing values at the turn's end would miss two handlers that both make 6 of 5.

**Cost.** Handlers that 7cc21189 or an earlier release began now run under Luau's hook for each instruction, which is several times slower.

**Test.** `a_handler_of_7cc21189_is_refused_only_the_entry_that_a_rival_has_changed_during_its_call`, in `crates/script/tests/engine/releases.rs`.
