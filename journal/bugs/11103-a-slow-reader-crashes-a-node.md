# Bug 11103: a slow reader of batches or streams crashed a node

**Fixed.** Release 0.4.0 has it. A tester found it on real processes, as `limits-8/slow-batch-reader-crashes-a-node`.

**How it showed.** A creator read batches of 700 KB pages slowly, or 400 streams of large emits. Its node aborted within a minute.

**Cause.** The gateway takes each answer from the owner at once. It bounded the number of open calls, and each stream's bytes, but not their sum.

**Fix.** Batches' lines, large answers, streams' backlogs and their unsent events all count in one room for the node, with a share for each holder (`gateway`: `unread.rs`). A task takes a batch's outcomes as they come, since a future that no one polls cannot be counted.

**Test.** `a_holder_that_does_not_read_has_a_share_of_the_node_and_others_are_served`. In the tester's runs the node now peaks at 207 MiB.

**Cost.** One more task for each batch. A holder's slow streams can make its quick ones miss emits.
