# Bug 517: a resumed watch said nothing while the owner was out of reach

**How it showed.** Found by an independent tester, on real processes. A Python `watch_all` moved to a healthy node, and got no `Missed` in an outage of 20 s. Its old view passed for a live one.

**Cause.** The gateway held every `Missed` until its first fresh read had been answered, and that read needs the owner.

**Fix.** It passes each on at once, and also keeps one for its place after the first view.

**Test.** `a_stream_keeps_saying_that_it_cannot_reach_an_owner` in `crates/cli/tests/http/watching.rs` now opens a stream during the outage.

**Cost.** `missed` can come before a stream's first view.

**Independent review.** On real processes, a watch that had moved got `Missed` every 3 s through an outage of 20 s, in both rounds. In 845 random streams, about three in ten of them resumed, no emit came before a view and no view went back. No fault was found.
