# Bug 9101: an avatar's later event can send before its earlier event has written

**Open.** It begins at `upgrade finish`. Version 0.3.0 does not have it.

**How it shows.** An avatar's first event makes several writes, of which a late one is to a pot. Her second event sends to a teller, which reads the pot and misses that write. No error is raised.
The manual lets another object see handlers half done. But it also says that one avatar's later event sees the earlier one's changes, and a creator may take that to cover its sends.

**Cause, from the code.** A turn's send waits for older [reaches](../building-reaches.md) only if it clashes with their premises, or they can still use its target. These two handlers share only their avatar, which keeps the later one from passing and is no premise.

**A cure that was not tried.** Timers have such a premise, `Part::TimersOrder`. One for the avatar would do the same, if only turns that send were compared with it.

**Test.** `crates/cli/tests/bugs/sends-behind-a-reach.test.luau` has the marked case, and the remedy.
