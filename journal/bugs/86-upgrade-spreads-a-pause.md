# Bug 86: after a deploy, all of an object's events waited for a failed server

**Partly fixed.** It came back with the gate, as [bug 1316](1316-waits-that-no-order-needs.md). The story in `needs.rs` and the scene `isolation-behind-an-upgrade` have their strict bounds again.

Events still wait 100 ms, unless the node already knows the shard to be silent. The last test of `upgrades-come.test.luau` marks that. The scene's one run since then failed, with 310 ms against 309.
A wait of 60 ms passed the tests of upgrades, but was not kept: on slow lines, replaced code would serve more often with no fault.

The rest of this page is of 7cc21189. The events still wait 100 ms. A handler that needs a failed server cannot be told from one that is about to end, and with no wait a busy object is never upgraded. So no small fix is left.
`an_event_does_not_wait_at_all_for_an_upgrade_that_a_lost_shard_puts_off`, in `stories/needs.rs`, is marked as expected to fail.

An event that needed only its own object took 2 s, because an older handler had a call open to a paused node.

**Cause.** Events waited for `_upgrade`, and that for every handler with an effect, whatever that was waiting for.

**Fix.** Once such a handler has waited 100 ms for another object, the old code serves the object (`owner/lingering.rs`). An event that only the new code
has a handler for waits for that, and is not refused. Shortening the wait alone would have kept the upgrade from any busy object: see [bug 61](61-upgrade-never-comes.md).

**Test.** `crates/cli/tests/bugs/upgrades-come.test.luau`.

**Cost.** Events may run on the old code for a little longer after a deploy. If an outage outlasts the first handler's timeout, the object drains, and
its events that wait for anything are delayed once, until the other older handlers have timed out or their own time runs short.

**Independent review.** That of [bug 61](61-upgrade-never-comes.md) covers it.
