# Bug 2606: one barred folder kept all of `up`'s nodes down

**Fixed.** It was a lead of a tester of the operator's tools. After `drain 5 --lost`, each `up` on that world exited with node 5's error. `host` has the same code.

**Cause.** Any node that failed before the rest were ready stopped them all.

**Fix.** A node that ends because its disk is barred is named and left out, as a drained one is. If it is the only node, the command still fails.

**Cost.** The parent knows that case by the node's last line, since its exit code is that of any failure.

**Test.** `up_brings_a_world_back_without_the_node_that_was_declared_lost`, in `crates/cli/tests/mistakes.rs`.
