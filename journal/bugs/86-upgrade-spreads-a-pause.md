# Bug 86: after a deploy, all of an object's events waited for a failed server

**Fixed.** It came back with the gate, as [bug 1316](1316-waits-that-no-order-needs.md). After that fix the first event still waited 100 ms, since only it had the holder's shard asked whether it was there.
The deploy now has it asked, and the 100 ms count from that question. Only an event within 100 ms of the deploy or the failure waits, for the rest of them.
That much is forced: an object runs `_upgrade` before its next event, and until then a holder that needs a failed server looks like one that is about to end.
The last test of `upgrades-come.test.luau`, which was marked, passes. The cost is one message to each awaited shard at a deploy that raises a `state_version`.

A wait of 60 ms passed the tests of upgrades, but was not kept: on slow lines, replaced code would serve more often with no fault.

## At 7cc21189

An event that needed only its own object took 2 s, because an older handler had a call open to a paused node.

**Cause.** Events waited for `_upgrade`, and that for every handler with an effect, whatever that was waiting for.

**Fix.** Once such a handler has waited 100 ms for another object, the old code serves the object (`owner/lingering.rs`). An event that only the new code
has a handler for waits for that, and is not refused. Shortening the wait alone would have kept the upgrade from any busy object: see [bug 61](61-upgrade-never-comes.md).

**Test.** `crates/cli/tests/bugs/upgrades-come.test.luau`.

**Cost.** Events may run on the old code for a little longer after a deploy. If an outage outlasts the first handler's timeout, the object drains, and
its events that wait for anything are delayed once, until the other older handlers have timed out or their own time runs short.

**Independent review.** That of [bug 61](61-upgrade-never-comes.md) covers it.
