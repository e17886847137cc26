# Bug 8701: a half-restored world answered reads of replicas, and streams

**Fixed, but for a node that owns no shard.** No release had it.

**How it showed.** While a restore from an archive lacked a part, a `GET` with `max_age_ms` and a watch both showed an object. A region's stream said `synced` before its objects had come.

**Cause.** Only an owner's door for requests knew that its shard was closed. Those three do not pass through it.

**Fix.** A node with a closed shard refuses a client's read of a replica. A new watch or stream waits for its first view until its shard opens.
Fetches are still answered, since the handlers that the restore has started need them. So a node that owns no shard still answers such a read, and a stream from before the restore sees the objects come one by one.

**Test.** `a_backup_counts_only_with_all_its_parts_and_a_world_that_lacks_a_part_never_serves` tries all three while one part is paused, and requires the streams to begin afterwards.
