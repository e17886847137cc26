# Bug 61: an upgrade never reached a busy object, and one sleeper stopped its events

**A rule.** `_upgrade` [stands in line](../removals-and-starts.md), and outwaits sleepers.

The rest of this page is of 7cc21189. An object is still not upgraded while events or calls keep filling it with sleeps that are longer than their own timeouts,
or while sleeps of over five minutes keep overlapping.

**Cause.** `_upgrade` waits for handlers that have had an effect. Events waited with it for up to a minute, which is longer than they have.
After that the old code served the object, and kept making new handlers to wait for.

**Fix** (`owner/lingering.rs`). Events wait only while they have time. Once the handler that ended their wait has ended, the object *drains*: the old code
serves what ends in one turn, and any other first turn is undone and kept for the new code, in its sender's order. Draining lasts five minutes at most, and
does not begin while some sleep would outlast it. An event is kept only while it has time, and a call not at all. At first all were kept, and seed 9110560 showed
events timing out for 100 s behind one sleeper.

Keeping new runs of the slow handlers back for up to a day was tried and undone: see [bug 333](333-upgrade-holds-sends-for-hours.md).

**What is left, and why no fix is sound.** Let a client send `rent` every 40 s with a timeout of 20 s, and let it add a guest, sleep for 80 s, and remove the guest.
`_upgrade` must wait for each run that has added its guest, and the new code cannot run before `_upgrade`. A new `rent` can wait 20 s at most, and by then the
last one still sleeps. So it either runs on the old code, and the upgrade waits for that too, or it is refused. Refusing is the other half of this bug, where one sleeper
stops an object's events, and could last a month. The bound of five minutes is a choice of the same kind for sends. Timers in place of long sleeps avoid both.

The first version served with the code of the handler that had ended the wait, also after the ledger had forgotten that code. A takeover then
panicked. It now takes the code of a handler that is still there.

**Two further tries,** both dropped. No small fix is left.

| Try | Result |
|---|---|
| Drain for an hour | The case with sleeps of seven minutes passed. But sends then wait for up to an hour, which is bug 333 again, and sleeps of over an hour are left. |
| Hold events whether or not they have time | Events were turned away in the other marked case, and timed out in one that passes today |

**Tests.** `crates/cli/tests/bugs/upgrades-come.test.luau`, where both cases are marked.

**Cost.** While an object drains, its events that wait for anything are delayed, up to 500 ms before their deadlines. So are their avatars' later ones.
Its sends, timers and watches that wait for anything are delayed for up to five minutes, and so are their senders' later sends. A failover begins the stages again.

**Independent review.** 108 runs of nine styles of handler across a deploy, with cuts and crashes, ran no old code on new state, and applied each event once and in its avatar's order.
A review of the stage that held slow handlers found bug 333. Sleepers and waiting sends that 62b93f0 left in the middle of an upgrade finished in order on upgraded nodes, and `_upgrade` ran once.
