# Bug 532: handlers that waited for room filled the shard themselves

Found by an independent tester. It came with the fix of [bug 357](357-handlers-outgrow-the-reserve.md).

**How it showed.** On nodes of 1 GiB, 200 handlers each had an effect and then fetched 12 pages of 20 KB, with a sleep between. None ever ended. Their creator, and another, were then refused for good, with no load.

**Cause.** Their notes filled the reserves, and each kept its notes while it waited for room that only the others' ends could make.

**Fix.** What the waiters keep from the reserves may take a quarter of the budget, shared as the budget is (`has_memory_for_waiter` in `owner/budget.rs`). A handler for which that has no room gets its error, as before bug 357's fix,
and so frees its notes. A sleeper counts with its notes, and any other handler with all that it keeps. A quarter leaves both reserves room for handlers to end, and other creators room to begin.

To let one handler at a time overdraw was not built. One for each shard could sleep for a month, and one for each creator has no bound. Others would also be refused until the crowd had gone through one by one.

**Test.** `handlers_whose_own_notes_fill_the_shard_all_end_and_leave_it_to_others` in `crates/sim/tests/stories/room.rs`, where all timed out without the fix. Its end is marked for bug 357.
In the first case, run again on real processes, 59 finished and 141 failed within 11 s, and both creators were then served.

**Cost.** Those that fail end half-way, which stays a part of bug 357. 62b93f0 had no budget, and finished all 200.

**Independent review.** On real nodes of 1 GiB, the first case ended within 11 s: 64 of 200 handlers finished, and 88 with no sleeps. The rest got `partial`, and both creators were then served.
