# Bug 2006: the guard against twins can stop a shard that has three members up

**Partly fixed.** The fix of [bug 1017](1017-woken-twin-of-four.md) caused it. Testers of that fix showed four ways on real processes, all of which 0.2.0 serves.

| Way | Now |
|---|---|
| One of four is dead, and the network fails for 1.5 s just as its drain or rebuild begins | Served |
| Among five, a zone fails while a third member is paused or cut off | Served, unless a pause began with the failure and there is no generation counter |
| Among five, one zone is cut off, a second restarts and catches up, and the third dies as the cut heals | Served |
| Two of four are down, a third pauses or is cut off, and one of the two starts | Served since format 9, unless it paused and there is no generation counter |

**Cause.** A lapsed proof was renewed only if the members could show that no twin had served. They inferred that from reigns and changes of members, which ordinary faults bring too.

**Fix.** Groups [keep a roll of their boots](../lapses.md), so they know. Three proofs always suffice. [Bug 3001](3001-gaps-in-the-roll.md) has the mistakes of its first draft.

## Where safety and service conflict

Sites tell a twin from a restart, and a generation counter tells a guest from a pause, so [the lapses went](../lapses.md#why-the-lapses-went). The pairs below are left only with no counter, where the twin is a guest that was set back, or in format 8.

In each pair, the members that are left have the same disks, memory and messages in both runs. To serve the first is to lose acknowledged changes in the second.
So the shard waits, and `status` names the node to start or declare lost.

| The ordinary run | The run that looks the same |
|---|---|
| Among four, C and D die. A pauses. C starts. | C and D are cut off. A stalls, and its twin saves changes with them. All three end, A wakes, and C starts on its disk as of the cut. |
| Among five, D and E die as A pauses, before B or C has heard an owner without A | A is snapshotted, and cut off with D and E. They save changes. D and E die, and A is set back among B and C. |

The second needs a pause of a second that begins within about 200 ms of B's and C's last word from an owner, or later while A still hears D or E. If A is the owner, it lasts until another is elected.

A process also counts as restarted when a node refuses it for a twin. If no member knows of that twin, the word can come at any later time ([bug 4004](4004-late-word-of-a-twin.md)).

**Tests.** In `crates/log/tests/log/twins.rs`, those that begin with `three_of_` have the first three ways, and `a_paused_member_and_a_restarted_one_name_the_fourth_and_go_on_once_it_is_back_or_declared_lost` has the last.
Of those that begin with `three_that_are_up_serve`, the one with a counter passes, and the other two are marked as expected to fail. `interrupt_a_bare_quorum` in `aimed.rs` draws blips and pauses beside dead members, and requires service.
