# Bug 561: a timer that a waiting handler had set was in no claim

**Partly fixed.** Found by an independent tester. Release 62b93f0 has it too.

**How it showed.** `open` set the timer `_close`, made a call, and then recorded `open = true`. During the call a rival cancelled the timer, or the timer fired. The door then stayed open for good.

**Cause.** A turn's uses named fields, keys and items, but no timer or watch. So the rival and the timer's run clashed with nothing, and counted as coming before the handler whose timer they had met.

**Fix.** Each timer and watch is a part of its object, which setting or ending it changes. Its handler's first turn reads it, so it waits for whoever set it, and a rival that would cancel it waits for a run that has work left.
A handler's timers with no name share one part. Setting one changes only some of that, so those who set them do not wait for each other.

## What is left

- The run of a timer with no name does not claim it. A rival can cancel such timers, see the state from before a run that is waiting, and then be overwritten by it. That needs a run which has used nothing that the rival changes.
  Claiming the timer would fix it, and was not built: each such run whose code is not plain would take the gate, so that an object's many jobs would go one at a time. Give the timer an id.
- A spawn is in no claim. In "check, spawn, call, record", a rival passes the check and raises `exists`. Nothing is made twice. Claiming the name would fix it, but only together with [a spawn in the code ahead](bug-560-timer-set-after-its-cancel.md#what-is-left), or two such handlers could wait for each other.

**Test.** `crates/cli/tests/bugs/560-timers-in-claims.test.luau`. Both remainders are marked.

**Cost.** A handler that sets a timer before its call, and has work left, now holds a claim. So does a named timer's or a watch's handler that calls first. If its code is not plain it takes the gate, so its like go one at a time.
A timer fires late by as long as the handler that set it waits. Claims have three more parts, which an earlier release cannot read.
