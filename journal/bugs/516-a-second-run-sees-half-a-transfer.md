# Bug 516: a turn that ran again saw half a transfer

Found by an independent tester.

**How it showed.** A handler counted a payer's gem, fresh, and then the payee's, and paused later. The gem moved, and a rival outdated the turn. Its second run found the gem in neither place, in ten runs of ten.

**Cause.** A second run reads each object again from its node, and a fresh read is satisfied by the first run's fetch. A neighbour, or a replica that someone else has refreshed, gives newer data than that.
Only a look at the handler's own object made the next fresh read ask anew.

**Fix** (`has_any_after`, in `owner/sightings.rs`). A turn remembers when it first saw each version of another object. A fresh read is asked anew if its run has seen a version that is from after the read was asked.
Reads that were under way together, in branches of `world.all`, have no order and are spared. Otherwise one busy object would make them all run one after the other.

To keep the first run's views was weighed. That would bring back [bug 501](501-older-view-overwrites-newer.md).

**Test.** `crates/cli/tests/bugs/views-of-a-transfer.test.luau`. Its eight cases of a transfer failed without the fix.

**Cost.** Such a run takes another round trip, and asks again for its trade's vote. If plain writes outdate each run during that trade, and an object that it reads before a fresh read changes as often, that is [bug 381](381-plain-writes-starve-a-turn.md).
If events do, they go one at a time, which is what is left of [bug 525](525-a-busy-view-starves-a-stall.md).

**Independent review.** It found that, and [bug 528](528-a-second-run-keeps-old-answers.md).

**Independent review.** On five nodes 40 ms apart, the first case held in 10 runs. So did `read`, `read_all`, a bounded `items`, a store and the view of a watch before the fresh read, in 5 runs each.
Two older answers are still mixed in, in 10 of 10 runs each, as on 62b93f0: the other side's `insufficient` after a newer count, and a fresh read after a newer `world.now()`.
Asking anew also helps to starve the stall in [bug 501](501-older-view-overwrites-newer.md).
