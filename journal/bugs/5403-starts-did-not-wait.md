# Bug 5403: a start and its callees waited neither for room nor for their turn

**Fixed, with a new wait that is listed.** Found by a tester who checked paid orders of many shapes against the promises.

**How it showed.** An `_init` called a clerk, which changed something and then called into a shard that was full for 3 s. The clerk ended half-way, so the object never started.
And a start whose call waited in a moving line timed out after 2 s, which ended the paid handler that waited for that start.

**Cause.** Starts and their callees had their own way to try again, and were left out of all rules for room and lines. That way covers only outages, and `limit` is none.

**Fix.** A start's callee now waits for room as any handler does. Its calls, and the start's, have their time anew in a moving line. A start itself still fails for lack of room,
so its events get that error at once, and paid callers are kept.

**The first fix** made a new bug, which a tester found. A start that called inside `pcall` got no more time while its callee waited. But a start cannot catch a default timeout, so it failed, and so did its paid caller.
Such a call now has its time anew, and a start's callee with no effect is refused at once, as before.

**Tests.** `a_starts_callee_waits_for_room…` and `a_paid_call_outlasts_a_moving_line…`, in `stories/room.rs`.

**Cost.** An event waits for as long as its object's start waits in a line, or for a callee that lacks room. It used to get the start's `timeout` after 2 s.

A tester showed that `pcall` does not end that wait, where 0.2.0 gave the start its error and served at once. Undoing the fix would end the callee half-way again, which is worse. `a_start_that_catches_errors_goes_on_beside_a_callee_that_lacks_room` is marked.
