# Bug 3000: a member waited for its own earlier seat

**Fixed.** Seed 123 of the log's random faults showed it, once a change of messages had moved its schedule.

A node's snapshot was damaged, so it was given a second seat on the same disk. All nodes restarted during that joint change. It had the longest log, and waited for the vote of its first seat for ever.

**Cause.** No node sends itself word of a lost copy, and a member inferred that only for a seat on another disk.

**Fix.** It counts its own earlier seat as lost on any disk (`group/rescue.rs`). That costs nothing.

**Test.** That seed of `random_faults_lose_nothing_and_heal` failed without the fix. It has no story of its own.
