# Bug 16: one creator, or two interrupted backups, kept backups from being taken

**How it showed.** One slow call with 1,100 answers of 60 KB behind it made all eight tries fail. So did two earlier backups that had
been ended by SIGTERM, for a minute.

**Cause.** All of a session's outcomes went into one page, and a switch closes a link that carries 64 MiB at once. A shard keeps two
captures, and freed one only after a minute.

**Fix.** Outcomes are paged one by one. `backup` frees its captures on SIGTERM, and a new backup takes the place of a capture that has not
been read for 3 s.

**Tests.** `answers_that_their_sender_has_not_heard_fill_many_small_pages` and `backups_that_were_given_up_do_not_keep_the_next_from_being_taken` in
`crates/sim/tests/stories/whole_restores.rs`.

**Cost.** With three backups at once, a very slow one can be pushed out, and starts again.

An independent review killed twelve backups part of the way, and then began four at once. All four were whole within 5 s.
