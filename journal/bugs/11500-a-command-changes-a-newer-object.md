# Bug 11500: `revert` and `evict` changed a newer object of the same id

**Fixed.** Two testers of 0.4.0 found it, as `revert-overwrites-a-newer-object` and `stalled-evict-deletes-the-next-tenants-objects`.

**How it showed.** A stall was closed and another player opened one under its id. `revert` gave it the old stall's state, and exited with 0. An `evict` that had stalled for a second deleted 64 of the next tenant's objects.

**Cause.** Both commands compared only the creator, and sent their changes with no condition on which object had the id.

**Fix.** Each change names the object's life, and the owner checks it. `revert` also compares that life with the backup's. [The decision](../mending-whole.md#naming-the-object) has the options.

**Cost.** Two questions and one request need format 10. Backups from before lives were saved need `--overwrite-newer`.

**Tests.** `a_newer_object_of_the_same_id_is_left_unless_it_is_asked_for` and `an_eviction_that_stalls_spares_the_next_tenant`, in `crates/cli/tests/http/reverts.rs`.

**Elsewhere.** The console had a second copy of `evict`, in JavaScript, with this bug and [11503](11503-commands-succeed-without-their-work.md). HTTP has no guards, so a route now runs the command's own code, in `crates/gateway/src/evictions.rs`.
That was chosen over taking the form away, and over guards on two more routes.
