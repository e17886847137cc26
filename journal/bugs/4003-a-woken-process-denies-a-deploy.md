# Bug 4003: a process that woke after its twin vouched for old scripts

**Partly fixed.** A tester of the log showed it on real processes, and on 0.2.0.

A twin and two other members acknowledged deploys. The first process then woke beside the fourth, and first uses there got old code or `not_found`.

**Cause.** Members keep copies of their shard's scripts, and answers from two of four settle a lookup. That is a second protocol of quorums, and it asked nothing about proofs.

**Fix.** A member answers only while it is proven and [has not lapsed](../lapses.md). Its copies go when it takes a new boot id, which it does as soon as it hears of a twin.
A first process that never stops hearing a peer does not lapse, which is part of [bug 2008](2008-two-running-processes.md).

**Cost.** While a script's home has no owner, first uses are refused if too few of its members have stayed in touch without restarting. With two of four dead, one pause or cut of a second at a survivor is enough, as a tester showed. It looks just like a twin. 0.2.0 refuses too.

**Tests.** `a_process_that_wakes_after_its_twin_vouches_for_no_old_copy` in `crates/sim/tests/stories/script_copies.rs`. Beside it, `a_first_use_is_served_with_two_of_its_homes_members_dead_though_a_survivor_was_paused` shows the cost, and is marked.
