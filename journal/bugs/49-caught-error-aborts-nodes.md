# Bug 49: one caught error aborted a node and its heir

**How it showed.** A timer's handler recursed 17,000 deep under `pcall` and wrote to a frozen table. Its node ended with SIGABRT, as
did the next owner, and both again at each restart.

**Cause.** Luau calls the hook for caught errors outside any protected call. The hook pushes a table for the `conflict`. With the stack
just full, the allocator refused to grow it, and nothing caught Luau's exception.

**Fix.** The allocator refuses nothing in that hook. The other places where the engine allocates were read: each is inside
`lua_resume`'s protection, or already runs with refusals off.

That alone let the handler finish with a stack of 2 MiB, and repeat the trick, because the meter never saw stacks grow. See
[bug 131](131-call-stacks-were-not-counted.md). Now the meter stops it with `limit`.

**Test.** `an_error_that_is_caught_on_a_full_stack_is_only_an_error` in `crates/script/tests/engine/host_work.rs`.

**Cost.** None.

An independent review raised errors of four other kinds under `pcall`, at depths from 8,000 to 20,000. No node aborted, though many tries met the CPU limit first.
