# Bug 810: a restore fired overdue timers in the order of their setting

**How it showed.** In the history check's `rivals-near`, with seed 45002 on a starved host, one turn had set timers of 30, 5 and 1 ms. A restored world fired them in that order.

**Cause.** All three were overdue at the backup's cut. A backup holds the time that each timer has left, which was then 0 for all, and ties go by the order of setting.

**Fix.** A backup lists an object's overdue timers first, as they fell due. The format is the same. Files that were already written cannot be mended, since they lack the times.

**Test.** `timers_that_were_overdue_in_a_backup_still_fire_as_they_fell_due`, in `crates/sim/tests/stories/restore.rs`.
