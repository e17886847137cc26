# Bug 553: an object's own items changed in the middle of a long turn

Found by an independent tester. Release 62b93f0 has it too. No item was made or lost.

**How it showed.** One turn counted its object's coins, computed within its budget, and counted again. With no fault the counts differed in 33 of 60 turns of two million steps, and the turn committed what it made of them.

**Cause.** A long turn is preempted at the head of its creator's queue, but a transfer's hold and verdict do not go through that queue. A second count also replaced the record of the first, so a later pause did not notice either.

**Fix.** In a preempted turn, a count of its own object first checks the run's earlier counts of that object, and its trades that failed for want of items. If one no longer holds, the turn pauses and so runs again.
After ten such runs the count raises `timeout`. The handler has had no effect then, since after an effect a count ends the turn.

Two other ways were dropped. Running again after any change of the items would starve a turn that counts once, which is right as it is. Answering from the first count would give a stale answer to a fresh read.
A first version had no limit on runs. Under steady transfers it held up its creator's other events in the shard, since a turn that runs again comes before new work.

**Test.** `stories/long_turns.rs`. Before the fix, 25 of its 40 races saw two different counts.

**Cost.** A long turn that looks at one item twice may run up to eleven times, and fails if transfers of that item come faster than it lasts. A turn that is not preempted pays for one test of a flag at a count of its own object.

**Independent review.** On real processes, 20 shapes of long turn ran 20 times each beside transfers, at two rates. The two counts agreed in all 15 shapes that make them in one turn, among them branches, `pcall`, locks and `world.items`. One of those ran only at the higher rate.
They differed in the five in which an effect or an open sleep ends the turn at a count. Each effect applied once. No turn reached the limit of ten runs, so that is not checked here.
