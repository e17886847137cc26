# Bug 15: a restore turned a client's event into a failed timer

**How it showed.** An event with no key was suspended at the backup, and failed after the restore. It was listed as a timer, and a retry
ran the handler with no `event.avatar`.

**Cause.** A restored handler kept its origin only if it had a key, and one with no origin and no sender is taken for a timer's.

**Fix.** A handler's frame ends with whether a caller waited for it. An earlier file's frames do not. There a handler counts as awaited if it
has a key, an avatar or a calling script, which leaves only a client's event with none of those to be listed as before.

**Test.** `a_clients_event_that_fails_after_a_restore_is_not_listed_as_a_timer` in `crates/sim/tests/stories/whole_restores.rs`.

**Cost.** One byte for each handler, in backup format 5.
