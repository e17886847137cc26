# Bug 396: an event timed out though its object was often idle

**Open.** It is not fully traced, and no fix was tried.

In seed 11613332 an event first ran just before its 30 s were up, though its object stood idle for seconds. The seed leaves room for only 7 unheard answers, which may be the cause.
[Open seeds](open-seeds.md#the-last-sweeps) has what is known.

**Test.** The seed is marked in `crates/cli/tests/sim.rs`.
