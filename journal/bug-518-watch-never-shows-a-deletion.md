# Bug 518: a watch that changed nodes never showed a deletion

**How it showed.** Found by an independent tester, on real processes. A Python client saw an object through one node, and moved to another that had been paused through the object's whole life. Its last view kept the object for good, 6 times of 6.

**Cause.** That node shared a follow which had seen the object absent at version 0, and took a later absence for no news. The client rightly dropped version 0 as old.

**Fix.** A later absence is news to the session, and to a resumed stream.
A new stream's first `deleted` can still have an old version for a moment, since the fresh read that confirms it gives none. It is true of the object.

**Test.** `a_later_absence_is_shown_since_another_node_may_have_shown_a_life_between` in `crates/client/tests/session/reads.rs`.

**Cost.** A Rust follower or a resumed stream can be shown an absence twice.

**Independent review.** On real processes, the first case showed the deletion 3 times of 3. Python watchers then followed objects through 579 creations and deletions and 17 kills and pauses, and all 72 last views matched a fresh read. No fault was found.
