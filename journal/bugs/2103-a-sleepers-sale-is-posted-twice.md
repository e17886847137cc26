# Bug 2103: a sale that a backup held was posted from both worlds

**Fixed.** It was a lead of a tester of backups. A handler that was paid before a backup, and kept its emit afterwards, did so in the restored world too, under another key. So did a timer or a send.

**Cause.** The key came from the shard's revision and the time of the emit, and nothing named a run in both worlds.

**Fix.** Each run has a *serial* (`crates/model/src/serial.rs`). A client's event gets a new one. Each timer, send and call carries a hash of its maker's serial and its own *step*, and gives that to the run that it begins.
A repeating timer hashes its serial at each tick, and a run that fails with no effect leaves its serial to the next try. A kept emit's key is a hash of the serial, the step, and the emit's object, name and data.
A timer, sleeper or retry that 0.2.0's format stored has no serial, and takes one from its name and time, its id or its number.

**Why no emit is lost.** In one world, at most one run with a serial has an effect, so no two emits share a key. Two worlds share one only for emits with the same object, name and data.
So a receiver that drops repeats has had a post with just those words for each emit of the restored world.

**Why the data is in the key.** A tester showed that an emit with `world.now()` or a new unique item in its data gets another key. It must: a restored auction with another winner would otherwise be taken for a repeat, and never delivered.
Nothing can tell which differences matter to the receiver. The runs of watches, listens, sensors and starts, and retries by hand, are each world's own, and get new serials.

**Cost.** About 10 bytes in each logged turn, timer, send and call, and 20 more in each entry of a feed.

**Weighed.** A key from the object, the handler, its arguments and the state would be the same at each tick of a timer that changes nothing. A backup's number cannot serve, since any earlier backup may be restored.

**A wrong first try.** Every page of a backup had the serials, and 0.2.0's `backup` then saved no file of an upgraded world. Only a new request gets them now, so that command's files give new keys.

**A second.** A tester then restored such a file. A timer that 0.2.0 had set took its serial from its name once more, and its new ticks repeated the keys of old ones, so a receiver would have dropped them. A restore now gives a new serial to a timer that has none.
The same tester saw a slow tick hash its serial twice, which changed all later keys. Only a tick's start does that now.

**A third.** A call was first known by its ticket, which counts all of a run's calls. So an emit got another key if branches of `world.all` ended in another order, or an earlier call was made in one world only.
A step counts only the run's earlier calls of the same sort (`crates/script/src/steps.rs`). An emit's sort is its name and data. That of a timer, send or call is its branch, its target and its handler, since arguments may hold a time that no emit shows.

It had seemed that each run must log those counts. But a replay makes every call again, so the engine counts them as it does tickets, and an undone turn's counts go with its frame. No format has changed.
No two calls of a run share a step: they differ in their sort's hash, or else the count has risen between them. A replay that made other calls would be stopped by their fingerprints.
That costs a small map in each handler that has made such a call.

**What no key can tell.** A timer, send or call still begins another run if its branch has made one more like it before, as a loop of retries may. Nothing says which of two equal calls is the old world's.
A start has no serial either. Its timer fires again after a start that has had effects and was abandoned, so a serial that it inherited could come twice, and lose posts.
A watch, listen or sensor runs for news that its own world has timed.

**The second fix.** No key can be right in those cases, so the reader is told of the fork instead. A feed refuses a cursor that is next to none of its entries, and names the last entry that both worlds share. The reader thereby also learns that sales which it has had are undone, which it never did before.

That left a connector that died in mid-page, with its saved cursor still at or before the backup. Two cures were weighed:

| Cure | For | Against |
|---|---|---|
| Stop every reader at each leap of the numbers | It needs no state | It stops readers that have nothing to reconcile, and each new reader at every restore that the feed still holds |
| Save the page's last entry before posting it, and look that up at the start | It stops only a connector that may have posted an undone entry | One more synced file for each page |

The second was built (`everyday/cursor.rs`). The manual tells other readers how to do the same.

**Tests.** `a_connector_that_died_in_a_page_that_a_restore_has_undone_stops`, `crates/sim/tests/stories/emit_keys.rs`, and two in `continued.rs` beside it. `accounts.rs` requires equal emits to have different keys, through crashes, retries and deploys.
