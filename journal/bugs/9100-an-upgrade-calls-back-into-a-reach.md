# Bug 9100: a callee's new `_upgrade` cannot call back into a handler that overlaps others

**Open.** It begins at `upgrade finish`. Version 0.3.0 does not have it.

**How it shows.** A handler reads a field, makes a write, and then calls a pet. Between its first turn and that call, a deploy gives the pet an `_upgrade` that calls the handler's object and changes that field.
The handler's call raises `conflict` after its write. The `_upgrade` is tried again, and no update is lost in silence.

**Cause, from the code.** The handler heard before the deploy that its callee was brief, so it keeps only its [reach](../building-reaches.md). Its call sets off the `_upgrade`, whose call back must wait for the handler's premise.
Only a holder can be called back, so the tracers find a circle and refuse that letter.

**Why it is left.** The handler has had an effect, and younger ones may have run beside it, so it cannot become a holder. A deploy that makes the callee itself deep is refused for the same reason.

**Test.** `crates/cli/tests/bugs/upgrade-that-calls-a-reach.test.luau` has the marked case, and the same handler alone.
