# Bug 8701: a half-restored world answered reads of replicas, and streams

**Fixed.** No release had it.

**How it showed.** While a restore from an archive lacked a part, a `GET` with `max_age_ms` and a watch both showed an object. A region's stream said `synced` before its objects had come.

**Cause.** Only an owner's door for requests knew that its shard was closed. Those three do not pass through it.

**Fix.** A closed shard sends no view to a watch or a stream, old or new, until it opens. A node with a closed shard refuses a client's read of a replica.
Fetches are still answered, since the handlers that the restore has started need them. So a closed shard sends `BeingRestored` ahead of each answer, and the fetching node refuses the clients' reads that it then has.
That covers a node with no shard, which fetches for every such read. The first fix had missed that node, and the streams from before the restore.

**Tests.** `a_backup_counts_only_with_all_its_parts_and_a_world_that_lacks_a_part_never_serves` tries all three while one part is paused. The stories in `closed_shards.rs` have the node with no shard, and the earlier streams.
