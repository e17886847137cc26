# Bug 131: call stacks counted against no budget

**How it showed.** While fixing bug 49, a handler ended well with a stack past its limit. A handler that sleeps 12,000 calls deep was
counted as holding under 4 KiB, which is free, and held about 1 MB. A creator may have 100,000 such handlers in a shard.

**Cause.** Luau books a coroutine's stack under the memory category of the thread that made it. That was the VM's own, which the meter ignores.

**Fix.** Coroutines are made in a category of their own, whose growth is counted.

An independent review found that this ended handlers which 62b93f0 had suspended after much recursion: their replay passed the budget. Handlers that a
release began are now charged neither for stacks nor for the ids of reads, and keep the limit on one stack (`releases.rs`).

**Test.** `a_waiting_handlers_call_stack_counts_as_memory` in `crates/script/tests/engine/host_work.rs`.

**Cost.** Deep recursion now counts towards a handler's 32 MiB, and its creator's 128 MiB.
