# Bug 1218: a sleeper can start again without end

**Open.**

A tester of handlers found it. A wait of one second by the clock never ends while a timer changes another entry of the table that the handler then sets.

**Cause.** A handler with no effect yet starts again when it changes a field that a rival has changed since it was read. If it also sleeps again, the next tick does the same to it.
Since [1200](1200-a-restart-erases-a-sleep.md), that holds for a single sleep too, in a handler that reads the time or a view, compares values across the sleep, or says `hold = false`.

**Tried.** Without that restart the wait ended, but other scripts paid twice. The check of sleeps must first see every test.

A handler avoids it by changing the state before its sleep, or by keeping what ticks in a field of its own.

The marked test is in `crates/cli/tests/bugs/sleeps-that-last.test.luau`.
