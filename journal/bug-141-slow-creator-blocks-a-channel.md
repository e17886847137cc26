# Bug 141: sends that another creator is slow to take hold up their creator's other letters

**Open.** It was found while fixing [bug 54](bug-54-one-object-stops-a-channel.md), and release 62b93f0 has it too.

Once 8,192 of one creator's requests wait for another creator's objects in a shard, the next send stays with its sender. Letters between two shards
keep their order, so that creator's calls and writes to the same shard wait behind it, and time out. It ends when the sends have been served.

**Ways that were weighed, and not built.**

| Way | Why not |
|---|---|
| Refuse the send to its sender's list | A large burst to a slow handler is delivered whole today, and would partly fail |
| Log the waiting sends at their objects, as parked ones are | Logged sends run in the receiver's own queue, so a stranger could fill that and get its creator refused |

The second would do once logged sends of other creators run in their guests' lines.

**Test.** `sends_that_another_creator_is_slow_to_take_hold_up_no_call` in `crates/sim/tests/stories/channels.rs` is marked.
