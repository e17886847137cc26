# Bug 1008: a bar was answered before any disk had it

**Fixed.** A tester of disks found it on real processes: with all disks full, `POST …/lost` gave 200, and after a restart the barred node was ready.

**Cause.** The gateway answered once the bar was in its node's memory.

**Fix.** It answers once over half of the nodes have saved the bar, and otherwise with `timeout`.

**Cost.** A few more rounds of questions, of up to half a second each while a node is silent.

**Test.** `a_bar_is_not_answered_before_most_nodes_have_saved_it` in `crates/cli/tests/membership.rs`.
