# Bug 171: an event timed out long after the cluster had healed

**Open.** Seed 9205020 shows it, and 9217891 fails in the same words. Neither has been traced.

A storm ended at 4 s. At 32 s an event timed out, which the checker `errors` finds no cause for. Its object and two others had been refusing events in spells since 12 s, because too many
waited their turn. So it may be a relative of [bug 200](bug-200-avatar-stays-refused.md), or a cost of [the gate](bug-19-call-back-oversells.md).

**Test.** `seeds_that_a_sweep_found_keep_every_promise` in `crates/cli/tests/sim.rs`, marked as expected to fail.
