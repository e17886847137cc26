# Bug 1102: one creator's sensors or inventory stopped every backup

**Fixed.** Testers of backups and trades found it.

With hundreds of full sensors in one shard, `backup` timed out. With an inventory past 1 MiB, it wrote only `FILE.flawed`.

**Cause.** A page added up chosen parts of each record, and sensors, watches and holds were not among them. So it outgrew what a switch queues for a client. And a restore had a limit on size which a live inventory could pass.

**Fix.** A record counts by its encoded size. A restore has no limit on size: limits belong where data comes in.

**Cost.** An owner walks each record once more.

**Tests.** `sensors_count_towards_the_size_of_a_page` and `an_inventory_that_is_far_past_its_limit_comes_back`, in `crates/sim/tests/stories/continued.rs`.
