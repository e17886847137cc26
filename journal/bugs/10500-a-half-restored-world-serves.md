# Bug 10500: a world that was half restored from a file served clients

**Fixed.** Every release has it. Their manuals say to keep game servers away.

**How it showed.** During a restore from a file, a read of an object that had not arrived yet got `not_found`. A client could also make an object, which might then take the place of one from the backup.

**Cause.** A shard had two flags. Every restore set `is_restoring`, which stopped the clocks. Only a restore from an archive set `is_closed`, since format 8 could not store it.

**Fix.** A shard is closed whenever it is being restored, and the second flag is gone. So is the feeds' own refusal during a restore.
Format 8 already stores the first flag, so this holds before `upgrade finish` too, with one exception. A node that owns no shard then hears nothing of the restore, and can answer a read with `max_age_ms` from a replica.

**Tests.** `a_world_that_is_half_restored_from_a_file_never_serves` stops the command half-way. It saw `not_found` for four objects, and made a new one. The stories in `closed_shards.rs` now begin a restore and do nothing else to close it.
