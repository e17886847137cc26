# Bug 65: sleeping branches held the core

This is the part of the bug that concerns `world.all`.

**How it showed.** 15,000 branches in nested `world.all`s each slept 200 ms, and another creator's door waited 150 to 235 ms.

**Cause.** One call was limited to 1,000 functions, but nesting was not. The owner searches a handler's waits for each one that ends, and logs
them all at each turn, so its work grows with their square.

**Fix.** A handler may have 2,000 branches running at once. That leaves room for two full calls side by side. Past it `world.all` raises `limit`.
Handlers that a release began are exempt, so that they replay.

**Test.** `a_handlers_open_branches_are_bounded` in `crates/script/tests/engine/host_work.rs`.

**Cost.** A script that nests more must work in batches.

An independent review tried failed branches, refused lists, calls in a comparator and a chain of 1,990. None made the count wrong.
