# Bug 518: a watch that changed nodes never showed a deletion

**How it showed.** Found by an independent tester, on real processes. A Python client saw an object through one node, and moved to another that had been paused through the object's whole life. Its last view kept the object for good, 6 times of 6.

**Cause.** That node shared a follow which had seen the object absent at version 0, and took a later absence for no news. The client rightly dropped version 0 as old.

**Fix.** A later absence is news to the session, and to a resumed stream.

That left a new stream's first `deleted` with the shared follow's version, which could be older than an earlier stream had shown. The fresh read that confirmed it gave none.
The gateway now asks the owner for one (`Op::Absence`), so every stream begins with a fresh view or a fresh absence. Its rule for resumed streams went with that.

**Test.** `a_later_absence_is_shown_since_another_node_may_have_shown_a_life_between` in `crates/client/tests/session/reads.rs`, and `a_new_stream_shows_an_absence_no_older_than_an_earlier_stream_did` in `crates/cli/tests/http/watching.rs`, which showed version 7 after 12 before the second fix.

**Cost.** A Rust follower can be shown an absence twice. A stream's first `deleted` takes one more round trip to the owner, and the wire has one more request.

**Independent review.** On real processes, the first case showed the deletion 3 times of 3. Python watchers then followed objects through 579 creations and deletions and 17 kills and pauses, and all 72 last views matched a fresh read. No fault was found.
After the second fix, 2,268 new streams were opened beside 1,134 creations and deletions, with kills, pauses and joins. Of those, 1,066 began with an absence, and none with a version older than one already shown.
