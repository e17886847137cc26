# Bug 461: one hasty event made an avatar's line refuse all others

Found by a sweep of seeds. No release has it.

**How it showed.** In seed 11613912 of dbaeb58, with no fault, a line that was a second long refused an event that had 43 ms. It then refused six that had 30 s.

**Cause.** A line that has refused one event drains, since a steady load can otherwise keep it standing for good. It took any refusal as a sign of such a load.

**Fix** (`is_draining_for`, in `owner/precedents.rs`). It drains only for events that were given at most twice the time of one that it has refused. Others are judged by the line's pace, and start a drain of their own if that is too slow for them.

**Test.** `a_line_that_has_refused_one_hasty_event_still_serves_those_that_have_time`, in `crates/sim/tests/stories/steady.rs`. The seed also fails the new `service` without the fix.

**Cost.** Events with long timeouts can keep a line standing, and so keep those with short ones refused, for as long as the line serves the long ones within a quarter of their time.

**Independent review.** On dbfd1579, at 0 and 40 ms, one avatar sent every tenth event with a timeout of 50 ms and the others with 30 s. All 702 of the latter were served. No hasty event was refused, so that may not have reached the drain.
