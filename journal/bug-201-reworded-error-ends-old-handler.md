# Bug 201: a handler that 5364db3 suspended is ended half-way if it kept a reworded error

**Open.** It is what is left of [bug 31](bug-31-caught-conflict-fails-after-upgrade.md), and an independent review reproduced it.

**How it showed.** Under 5364db3, a handler caught an error with `pcall`, kept its message in the state, paid a coin and slept. The nodes were upgraded. The handler
was ended with "the handler took another path when replayed". That happened for `math.random(2, 1)`, `math.random(0)` and a function as the `args` of `world.send`.
The same handlers finish if 76422ca or 62b93f0 suspended them.

**Cause.** Those messages have other words today, so the replay writes other bytes. The list of allowed values in `script`'s `value/encode.rs` gained "vectors",
so other calls that are given such a value probably fail too. Only the words of `conflict` are mapped back.

**Test.** `a_handler_of_5364db3_gets_the_words_that_it_had` in `crates/script/tests/engine/releases.rs`, marked as expected to fail.
