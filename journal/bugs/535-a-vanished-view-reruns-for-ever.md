# Bug 535: a handler ran again for ever if an object that it had missed came and went

Found by an independent tester. It came with the fix of [bug 525](525-a-busy-view-starves-a-stall.md), and no release has it.

**How it showed.** A purchase wrote to a log, found no sale, and paused in its trade. The sale was made, a rival read it and set a field, and it was deleted. The purchase never ended, and its node used half a core.

**Cause.** A missing object has no version, so it is compared by time. A run that saw the same as the one before kept that one's time, so the rival's view stayed the newer. After an effect nothing limits the runs.

**Fix** (`owner/sightings.rs`). The comparison uses the time of this run's look. And each turn of a rival outdates a paused turn at most once, whatever the next run sees, so no comparison can keep it running alone.

**Test.** `crates/cli/tests/bugs/views-of-a-vanished-object.test.luau`, which hung without the fix.

**Cost.** None is known.

**Independent review.** On real processes the first case ended, and its node was idle afterwards. Five runs of random handlers, with 116,282 requests, deletes, deploys and 41 kills and pauses, left no node busy or panicked, and kept every coin.
