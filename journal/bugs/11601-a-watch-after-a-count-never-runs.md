# Bug 11601: a watch that began just after a count never ran

**Fixed.** A tester showed it on real processes of 0.4.0, behind a burst of other updates. The watch got no view and no `_watch_lost`.

**Cause.** A count leaves a replica that has only the items. A second count's answer moved that replica past the watch's first view, which was then too old to take. The replica still counted as subscribed, and updates by steps never gave it a state.

**Fix.** A first view that leaves the replica partial is asked for again. An answer by steps no longer moves a partial replica that is pinned or subscribed, so the second view cannot be passed too.

**Test.** `a_first_view_that_a_partial_replica_has_passed_is_asked_for_again` in `replica/tests.rs`. The simulator now requires after each step that every pin waits its turn, has a question out, or has a whole replica and a stream.
