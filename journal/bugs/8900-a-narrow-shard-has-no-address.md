# Bug 8900: a backup or a listing never ended if a shard had one slot

**How it showed.** Two seeds hung after a region had been given its own shard. No release splits so narrowly.

**Cause.** A request is routed by its object's slot. To address a whole shard, backups and listings tried `shard-0`, `shard-1` and so on until a name fell in it. With one slot that takes four billion tries.

**Fix.** The search stops after sixteen tries for each shard. `region_at` then finds a name for the shard's first slot by undoing the hash. Commands and Rust clients of 0.3.0 still search without end, which the changelog says.

**Test.** `every_shard_has_an_address_however_narrow_it_is` in `crates/model/src/addresses.rs`, and `an_operator_gives_a_region_its_own_shard_and_is_told_why_shards_have_moved` in `crates/cli/tests/membership.rs`.
