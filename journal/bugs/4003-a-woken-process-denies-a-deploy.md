# Bug 4003: a process that woke after its twin vouched for old scripts

**Fixed.** A tester of the log showed it on real processes, and on 0.2.0.

A twin and two other members acknowledged deploys. The first process then woke beside the fourth, and first uses there got old code or `not_found`.

**Cause.** Members keep copies of their shard's scripts, and answers from two of four settle a lookup. That is a second protocol of quorums, and it asked nothing about proofs.

**Fix.** A member answers only while it is proven and [has not lapsed](../lapses.md). Its copies go when it takes a new boot id, which it does as soon as it hears of a twin.
Since format 9 no cut makes a proof lapse. Each answer carries its member's roll instead, and the asker counts none that another outdates.

**What was left.** With two of four dead, first uses were refused if a survivor had paused, and two first processes could answer alone. [Bug 11608](11608-two-twins-run-old-code.md) showed that the second gives old code. A first use now needs three members, so the refusal is the rule.

**Test.** `a_process_that_wakes_after_its_twin_vouches_for_no_old_copy` in `crates/sim/tests/stories/script_copies.rs`.
