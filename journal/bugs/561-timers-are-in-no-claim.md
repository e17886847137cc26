# Bug 561: a timer that a waiting handler has set is in no claim

**Fixed** by [the gate](../gate.md). Found by an independent tester. Release 62b93f0 has it too.

**How it showed.** `open` set the timer `_close`, made a call, and then recorded `open = true`. During the call a rival cancelled the timer, or the timer fired. The door then stayed open for good.
In "check, spawn, call, record", a rival passes the check and raises `exists`. A rival that cancels a timer whose run is waiting can also miss what that run then changes.

**Cause.** A turn's uses name fields, keys and items, but no timer, watch or spawn. So the rival and the timer's run clash with nothing, and count as coming before the handler whose timer they have met.

**What was tried.** Commit 685a220d made each timer and watch a part of its object, which setting or ending it changed and its handler's first turn read. That mended the doors, and was undone.
An independent tester found on real nodes that it was worse than the bug (bugs 573 and 574). Two objects that each set a timer, called the other to set the same one and then counted got `conflict` after their effects, in 8 of 10 events.
Of 200 handlers that set one timer, called and counted, 11 were served. Timers' runs that call first took the gate, and so went one at a time.

**One fix is left to try.** A handler could hold its timers without the gate, and only a cancel or the timer's own run would wait for that, and only as a bystander. The like try at [bug 560](560-timer-set-after-its-cancel.md#what-was-tried) shows its risks: a circle through a lock, and a cancel that starves or holds up a crowd.

**Test.** Marked in `crates/cli/tests/bugs/timers-and-sends-of-holders.test.luau`.

**Independent review.** On 3f9489f9 the door was right in 40 of 40 runs. But of 200 timers with ids whose runs call in a `pcall` and count, 15 were done after 2.5 s. Timers' and watches' runs that called each other failed in 6 to 8 of 10, if the callee set or ended that timer or watch. With the fix undone, on 4e8a73c1, all finished.

[The gate](../gate.md) ended it: timers, watches, sends, emits and spawns are parts of a footprint.
