# Bug 11105: after a restart of all, a full node loaded most of the world, and aborted

**Fixed.** Release 0.4.0 has it. The fault harness's new `fill` found it, on seed 3 with nodes of 2 GiB.

**How it showed.** Four nodes were full of timers, and were all restarted. One aborted for lack of memory two seconds later.

**Cause.** The log judged its room by the size of shards' files, and a timer takes about 30 times more in memory. All loads of one step were also decided before any was counted, and a group was never counted in the boot in which it was founded or split off.

**Fix.** The node tells the log how much memory is free. Each shard on its way counts as the most that it could take, from the moment that its load begins.

**Test.** `a_node_loads_only_as_many_shards_at_once_as_its_free_memory_could_hold`, and that seed.

**Cost.** A nearly full heir loads its shards a few at a time, so the last are served later.
