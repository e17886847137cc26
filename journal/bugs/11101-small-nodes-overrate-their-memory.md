# Bug 11101: a small node believed that it had 480 MiB of usable memory

**Fixed.** Release 0.4.0 has it. A tester found it on real processes, as `log-8/one-failure-crashes-all-small-nodes`.

**How it showed.** Nodes of 416 MiB took 440 MiB of avatars, where the manual allows 269. One was killed, all others aborted, and they aborted again after a restart.

**Cause.** The node's memory was worked out backwards from a shard's budget, which has a floor of 16 MiB.

**Fix.** The node's bounds follow its real usable memory. With under 64 MiB of that, it refuses to start.

**Test.** `a_small_node_goes_by_the_memory_that_it_has_and_a_tiny_one_refuses_to_start`.

**Cost.** Nodes of under 736 MiB hold less data, as the manual always said. Nodes of under 320 MiB no longer start.
