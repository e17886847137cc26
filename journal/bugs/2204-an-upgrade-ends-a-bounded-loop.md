# Bug 2204: a stored loop that 0.2.0 allowed ended half-way at any change of a rival

**Fixed.**

A tester who checked a record against the promises found it. A poison tested `health`, slept, and set it to `math.max(0, health - 3)`. After the upgrade, one healing ended it with `conflict`.

**Cause.** The fix of [1201](1201-the-check-of-sleeps-misses-updates.md) refused such loops, since a bound can cut a rival's change. Nodes guard all that a deploy refuses, though the manual of 0.2.0 allowed this shape.

**Fix.** A node stops such an update only if the rival has taken the number past a constant bound. A deploy still refuses it.

**Cost.** As under 0.2.0, a stored loop's late round goes through at the bound, and a computed bound can cut a rival's change. So `random_sleepers.rs` no longer races that shape as a stored script.

The test is `a_stored_loop_is_stopped_only_if_its_bound_would_cut_a_rivals_change`, in `crates/script/tests/engine/gaps.rs`.
