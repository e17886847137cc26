# Bug 11612: each change of owner makes timers a little later, for good

**Open.** Three testers showed it on real processes of 0.4.0, and 0.3.0 has it too. No timer is early, lost or doubled.

**How it shows.** Each restart of an owner makes every waiting timer 100 to 170 ms later. After 18 restarts one was 3 s late, and fired after a timer that had been set later for a later time.
With one wall clock 0.9 s fast, a repeating timer's schedule moved by 2.4 s in four failovers.

**Cause.** A shard has one logged bound on the wall time, with 50 to 300 ms of slack for drift. A new owner can prove only the loss beyond that slack, and ignores one under 500 ms. It then logs a new bound, which forgets the rest.
Repeating timers follow the two owners' clocks instead, whose errors cancel only if every shift is applied. One over a second is dropped.

These cures were reasoned, and none was built:

| Weighed | Why not |
|---|---|
| Leap for any loss that is proven | A handover loses less than the slack, so nothing is proven |
| Keep the sum in the calendar, and leap once it is large | Timers that were set in between would fire early |
| Leap by the two owners' clocks | One wrong clock would fire a timer early |
| Have the old owner log an entry as it hands over | It would mend clean restarts, and no crash |
| Keep with each timer and sleep the bound as of its setting | It is the cure. It needs a new field in both, and a rule that keeps one object's timers in order when their slacks differ. |

**Remedy.** A handler that needs the exact time compares `world.now()` with a time in its state.

**Tests.** The last two in `crates/sim/tests/stories/stops.rs`, which are marked.
