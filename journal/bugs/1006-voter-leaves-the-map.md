# Bug 1006: a voter left the map, and its shard waited for ever

**Fixed.** The simulator found it (seed 60412966), and a tester of storage showed it on real processes.

A cluster stopped during a drain, and the drained node started on an empty folder. The new director removed it from the map while a shard still had it as a voter. That shard then waited for a node that exited at each start, and that `drain --lost` did not know.

**Cause.** For shards that it had not seen settled, the director took the node's own word that it was not needed. An empty or old disk cannot know that.

**Fix.** A node leaves only once every shard has been seen settled without it, and still has an owner. Nodes no longer give that word, which also holds back a director of 0.2.0.
`drain --lost` takes a node that has left the map, so a shard that is stranded already can go on, and a second run of the command succeeds.

**Cost.** While any shard has no owner, drains move their copies but do not end. The story `a_drain_does_not_wait_for_a_broken_shard_elsewhere` asked for the opposite, and now asks for this.

**Test.** `a_drained_node_stays_until_every_shard_is_seen_to_do_without_it` in `crates/world/src/directory/tests.rs`.
