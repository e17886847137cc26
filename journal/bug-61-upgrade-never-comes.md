# Bug 61: an upgrade never reached a busy object, and one sleeper stopped its events

**Partly fixed.** An object that is never without a sleep of over five minutes is still not upgraded. Nor is one that events or calls keep
filling with sleeps that are longer than their own timeouts.

**Cause.** `_upgrade` waits for handlers that have had an effect. Events waited with it for up to a minute, which is longer than they have.
After that the old code served the object, and kept making new handlers to wait for.

**Fix** (`owner/lingering.rs`). Events wait only while they have time. Once the handler that ended their wait has ended, the object *drains*: the old code
serves what ends in one turn, and any other first turn is undone and kept for the new code, in its sender's order. Draining lasts five minutes at most, and
does not begin while some sleep would outlast it. An event is kept only while it has time, and a call not at all. At first all were kept, and seed 9110560 showed
events timing out for 100 s behind one sleeper.

**What is left.** No old code may run on new state, and a handler with an effect must finish on its old code. So the upgrade needs a moment with no such
handler, and the only way to make one is to turn new ones away for as long as the longest sleep. For a sleep of days that is worse than the old code.
Timers in place of long sleeps avoid it.

The first version served with the code of the handler that had ended the wait, also after the ledger had forgotten that code. A takeover then
panicked. It now takes the code of a handler that is still there.

**Tests.** `crates/cli/tests/bugs/upgrades-come.test.luau`, where the case of seven minutes is marked.

**Cost.** While an object drains, its events that wait for anything are delayed, up to 500 ms before their deadlines. So are their avatars' later ones.

**Independent review.** 108 runs of nine styles of handler across a deploy, with cuts and crashes, ran no old code on new state, and applied each event once and in its avatar's order.
