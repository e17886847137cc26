# Bug 31: a handler that 76422ca suspended was ended half-way

**How it showed.** Three handlers caught a `conflict` under 76422ca, paid a coin and slept. After the upgrade none finished.

**Cause.** Two messages had new words, so a handler that kept one wrote other bytes in its replay. And the newer trace follows more
builtins, so it gave `table.move` the note of a later write's refusal.

**Fix.** A handler with notes of 76422ca or 5364db3 gets that release's words, and a trace that follows only what it followed. The string
literals of both releases were compared with today's, for other words that a script can catch. The few that differ belong to errors that
0.1 raised for a wrong argument, such as an empty range for `math.random`. Bug 201 maps those back.

The old words alone would have broken another handler: one that 76422ca began, and that caught its `conflict` under 62b93f0. Its
notes have the old format and nothing else to tell it by. So a replay that fails with the old words is tried once with the new.

The stricter guard of bug 26 brought the same fault back for 62b93f0's handlers, whose notes it could take for `table.remove`. They keep their own guard too.

From format 5 a refusal's note names its path and line, so a stricter trace cannot take it for another write.

**Tests.** `crates/script/tests/engine/releases.rs`. Generated handlers with rivals, caught conflicts, constants and stores were also suspended by the
releases' programs and finished by this one: 3,381 of 62b93f0, 3,400 of 76422ca and 900 of 5364db3. All replayed. Under 62b93f0, many of 76422ca's did not.

**Cost.** Such a handler keeps its release's weaker guard until it ends, and may be replayed twice.

An independent review tried 32 calls under `pcall`, with any message kept in the state, across a real upgrade from each release. All handlers of 76422ca and 62b93f0
finished. Three of 5364db3 were ended: see [bug 201](201-reworded-error-ends-old-handler.md).
