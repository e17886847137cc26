# Bug 4003: a process that woke after its twin vouched for old scripts

**Partly fixed.** A tester of the log showed it on real processes, and on 0.2.0.

A twin and two other members acknowledged deploys. The first process then woke beside the fourth, and first uses there got old code or `not_found`.

**Cause.** Members keep copies of their shard's scripts, and answers from two of four settle a lookup. That is a second protocol of quorums, and it asked nothing about proofs.

**Fix.** A member answers only while it is proven and [has not lapsed](../lapses.md). Its copies go when it takes a new boot id, which it does as soon as it hears of a twin.
Since format 9 no cut makes a proof lapse. Each answer carries its member's roll instead, and the asker counts none that another outdates.

**Left.** With two of four dead, a survivor that has paused for a second cannot show that it was not set back, unless its hypervisor has a generation counter. First uses are then refused.
[Two first processes](../sites.md#what-no-rule-can-cover) can answer alone.

**Tests.** `a_process_that_wakes_after_its_twin_vouches_for_no_old_copy` in `crates/sim/tests/stories/script_copies.rs`. Beside it, `a_first_use_is_served_with_two_of_its_homes_members_dead_though_a_survivor_was_paused_or_cut_off` passes for a cut and for a pause with a counter, and is marked for a pause without.
