# Bug 522: `host` could not start on a new disk if one of its founders had been drained

**How it showed.** Found by an independent tester, on real processes. A host had two nodes, and one was drained. After its disk was replaced, `host` exited with 1 and killed the healthy node.

**Cause.** A drained founder refuses to start on an empty folder, and `host` gives up if any node fails to start.

**Fix.** `host` leaves out each founder that has its `drained-N`, and says so.

**Test.** `a_host_on_a_new_disk_leaves_its_drained_founder_out` in `crates/cli/tests/node.rs`, seen failing first.

**Cost.** `host` now exits with 1 if all its founders have been drained.

**Independent review.** The first case was run again on four real hosts of two nodes each. The host with a drained founder became ready on its old folder, and on an empty one.
