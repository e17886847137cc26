# Bug 12: after a restore an expired key applied again, and a version went back

**How it showed.** A mint under a brief key that had expired minted again. An id that was deleted at version 208 was made again at 2.

**Cause.** A backup held neither the shards' clocks nor their counts of versions, so a restored shard began both at 0.

**Fix.** The file has the highest of each, and every new shard starts from them. A leap of the clock would make clients' next requests
seem too old, so the owner tells its clients the new reading, and moves their sessions' expiry with it.

An earlier file has neither number. Its shards' clocks began at 0, so the file's Unix time is later than any of them, and is used. Its
count starts from the highest version in the file. The last version of an id that was deleted is not in such a file, and may be higher.

**Tests.** `a_made_key_that_has_expired_does_not_apply_again_after_a_restore` and
`an_id_that_was_deleted_before_a_backup_gets_a_later_version_after_the_restore` in `crates/sim/tests/stories/whole_restores.rs`.

**Cost.** Backups have format 5. A brief key of a shard whose clock was behind the others' can expire early. It never applies twice.

An independent review restored backups of 62b93f0 and 76422ca, failed an owner over, and backed up and restored again. Timers and sleeps each ended once. It did not try old keys.
