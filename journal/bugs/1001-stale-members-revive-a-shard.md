# Bug 1001: stale members rescued a shard that had long moved on

**Fixed.** A tester of storage found it by reading, and showed it on real processes.

A shard was on A, B, C and D. B was replaced while it was down, and C and D were later declared lost and replaced too. After a stop of the cluster, A started on an old disk and B on its own, before the shard's present members.
The two saw two barred disks, rescued the shard that they remembered, and skipped past the true one's terms. A hundred acknowledged writes vanished on every node.

**Cause.** Restarted members could elect once all voters had agreed or lost their copies. That shows that no one has a later entry *among those voters*. It does not show that they are still the voters.
Emptied disks, and three stale members of five, had the same effect.

**Fix.** A candidate with too few proven voters now also hears every node that the map names for the shard (`group/consulting.rs`). Each must have no copy, or know of no commit that the candidate lacks, or be declared lost.
If a copy is missing, over half of the nodes must first have confirmed the map. Two more ways in turned up on the way:

- A node that was declared lost may be back on a new disk, which an old log does not know. So a bar now also marks the node among the revocations, and the node adds a mark when it returns (`bars.rs`).
- A rescue seats a stand-in before the map names it. So restarted survivors hear every node of the cluster before they rescue a shard from barred disks.

**Wrong tries.** Asking those nodes for an ordinary vote would hang: a learner with the longest log refuses, and cannot stand. Waiting until a node had the newest map that it had ever heard of did hang, in five tests
with folders from another world, so that wait lapses after 3 s. In a world with no id, empty folders confirm no map, so there the map at hand is used.
The first fix also still lost writes, in four of 100,000 aimed seeds. A node that refuses a candidate for its old term names no commit, and that passed for "none that you lack". The candidate now takes that term and asks again.

**Cost.** After a power cut, a shard that was moving also waits for its newcomer, and one with two barred disks for every node. `status` names the node, and `drain --lost` ends the wait. No format changed.

**Tests.** Six in `crates/log/tests/log/outdated.rs`, such as `a_member_that_was_replaced_and_one_old_disk_revive_no_old_group` and `a_refusal_for_an_old_term_does_not_clear_the_node_that_gives_it`.
