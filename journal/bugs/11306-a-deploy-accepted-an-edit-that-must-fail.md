# Bug 11306: a deploy accepted an edit that had to fail after its payment

**Fixed.** A tester who ran a small studio found it on real processes. 0.3.0 has it too.

**How it showed.** A handler got a raid's row, took a fee, slept, and inserted into the row. Four of five players paid and got `conflict`. A shop that edited a table of its state after a call failed every time.

**Cause.** The check judged an edit by the reads that led to it, and never by when its table was fetched.

**Fix.** Two more walks find such edits (`script`: `gaps/stale_edits.rs`). They run only at a deploy, so no stored script is barred. An edit inside its own `pcall` passes, as does one of a table that the handler has taken out of the state.

**Not chosen.** To thaw a kept table at its first edit. The host must know each field that a turn may change before the turn stands, and a row that a rival has changed has no right answer.

**Tests.** `tests/engine/stale_edits.rs`, in `script`.

**Cost.** Every deploy is now parsed and walked. It refused right scripts at first, which is [bug 11507](11507-a-deploy-refused-right-edits.md).
