# Bug 2204: a stored loop that 0.2.0 allowed ended half-way at any change of a rival

**Fixed.**

A tester who checked a record against the promises found it. A poison tested `health`, slept, and set it to `math.max(0, health - 3)`. After the upgrade, one healing ended it with `conflict`.

**Cause.** The fix of [1201](1201-the-check-of-sleeps-misses-updates.md) refused such loops, since a bound can cut a rival's change. Nodes guard all that a deploy refuses, though the manual of 0.2.0 allowed this shape.

**Fix.** A node let such an update through unless the rival had taken the number past a constant bound. That let a loop oversell, so the rule of [2215](2215-a-right-stored-sleeper-is-stopped.md) has replaced it. A deploy still refuses it.

The test is `a_stored_loop_is_stopped_only_if_its_bound_would_cut_a_rivals_change`, in `crates/script/tests/engine/gaps.rs`.
