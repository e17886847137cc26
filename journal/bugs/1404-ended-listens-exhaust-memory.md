# Bug 1404: ended listens and watches exhausted a node's memory

**Found by** a tester of limits and guards.

**How it showed.** 400 objects swapped their listens for new ones at every tick. The emitters' owner crashed within 30 s.

**Cause.** It kept a row for 8 s for each topic that anyone asked for, and nothing counted them. An ended watch likewise left its replica for 10 s.

**The fix.** The rows have a bound. A topic past it gets a gap at each renewal, and one that has had an emit may use as much room again, so made-up topics cost a real listener one `_missed`. Once a node has many replicas, an ended watch drops its own at once.
Counting ended topics towards the listener's 10,000 was not chosen: every other shard could still send that many to one emitter.

**Tests.** The test in `listening/audience.rs`, and `ended_watches_leave_few_replicas` in `crates/sim/tests/stories/neighbours.rs`.

**Cost.** During such a flood, new listeners of quiet topics in that shard get `_missed` every 2 s.
