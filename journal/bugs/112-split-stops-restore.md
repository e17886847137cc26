# Bug 112: a split stopped a restore, and a backup replaced its link

An independent review found both.

**A split.** A node joined just as a restore began, and the restore stopped with "a shard split during the restore". Keys and rows of history
are addressed to whole shards, by the map as it was. Those that a shard refuses now go again by the new map, before the next stage.
The test is `a_restore_goes_on_through_splits` in `crates/sim/tests/stories/whole_restores.rs`.

**A link.** `backup latest.jsonl` put a file in the link's place, so the real backup stayed old. It did the same to a named pipe. It now follows
links, and refuses what is no regular file. The test is `a_backup_goes_where_its_link_leads_and_never_over_what_is_no_file` in `cli`'s `backup/partial.rs`.

**Cost.** None.

**The test's own fault.** It once failed with "a shard's freeze ended before its capture". Its last backup began while the halves were still moving to the joiners, and the
stories' `back_up` does not start again after a handover, as the command does. Delaying that backup by 1.2 to 2.1 s showed it in 4 runs of 40. The test now waits until the shards are even.
