# Bug 59: a throttle never lifted after the network had become slower

The round trip rose to 60 ms, and one of a node's shards lost its load at about that time. Five minutes later the node's other shard still
refused nine reads in ten, with idle cores.

**Cause.** A node puts up with lateness once no shard blames its load for it. A shard blamed its *usual* load, which is measured only while
frames are on time. So one that had fallen quiet blamed it for ever.

**Fix.** A shard blames only load that it is offered now (`owner/throttle.rs`). Blame then has an end: either the load is under 100 a
second, or a limit begins and falls to that. A fixed bound on blame was rejected, since it would take a lasting overload for distance.

**Test.** `ways::a_slower_network_is_put_up_with_though_a_shard_has_fallen_quiet` in the simulator's stories.

**Cost.** None.

An independent review tried a neighbour at a steady 100 or 200 a second, with bursts and with blips. Refusals ended within 20 s each time.
