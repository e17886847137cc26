# Bug 549: events that needed no failed node were slow, in two seeds

**Open,** and not traced. No fix has been tried.

**How it showed.** Found by a sweep of seeds, on 84252f0a. Both fail `isolation`.

- In seed 16208565, a shop's event took 200 ms. It began 1.8 s after a paused node had come back, and no claim led to that node.
- In seed 16037639, an event took 2,048 ms, from just before a switch was killed. That is about one call's timeout.

**Test.** Marked in `crates/cli/tests/sim.rs`. There is no story, so a change of timing can hide it.
