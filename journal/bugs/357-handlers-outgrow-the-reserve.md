# Bug 357: handlers that have had effects can outgrow the reserve

**A rule.** A handler that cannot wait for room [says `had_effect`, and is listed](../half-done-handlers.md).

The rest of this page is of 7cc21189. A handler now waits for room for its own turns, and for its writes, calls and trades. It still gives up where waiting would hang others or put writes out of order. [Giving up for room](../giving-up-for-room.md) has the cases that remain in 0.4.0.
Found while fixing bug 356.

## How it showed

It is [bug 356](356-old-sleepers-meet-the-budget.md) for handlers that begin under a budget. 120 of them each mark a sale as paid, sleep, and then record 30 KB, in a shard of 2 MiB.
The last ones get `limit` after their effect. A crowd that sends or writes large values at once gets `overloaded` in the same way: on nodes of 1 GiB a creator has about 2 MiB for letters to one shard.
62b93f0 also ends such handlers, but only at their creator's quotas.

## Cause

A handler is admitted before anyone knows how much it will grow, and the reserve is finite.

## Fix

A turn after an effect is undone if the budget would end its handler, and runs again after a pause of 0.1 to 10 s (`owner/room.rs`). It waits as a turn does for a claim, so nothing new is logged.
A refusal counts as the budget's if the same check passes for an exempt handler. So a quota or an oversized state still fails at once. That covers state, stores, timers, watches, spawns,
letters, the list of failures, and the room to sleep, to wait for an answer or to stand in a line.

Letters drain by themselves, so a crowd that sends is only spread out. Lasting memory needs a delete or a larger node: 120 records of 30 KB do not fit in 2 MiB by any rule.
The waiting handler stays charged to the pool that admitted it. If it moved to the sleepers' pool, each move would make room to admit another, with no bound.

A refusal that the script catches is left to it, since it may be the script's cue to evict something. Inside `world.all` the turn waits, because a branch's error is only raised later.

| Other ways | Why not |
|---|---|
| Exempt every handler that has had an effect. This was built. | Five creators with eight such handlers each then made nodes of 1 GiB abort, the first within 15 s. Each heir went on with the same handlers, and the shard lost two of its members. |
| Set its most aside before a handler's first effect | One handler can store about 30 MB, which is more than such a node's budget |
| Refuse first writes and calls once the reserve is half used | It does not stop those that have begun. It would also let greedy creators stop the calls of others, whose handlers do not grow. |

The first version let another branch take its answer while a turn waited for room. That turn was then lost, and the handler kept its gate for good. A sweep of seeds with small outboxes found it,
as did an independent tester, and the way `branches` in the tests shows it. Holding the other branches back then let their trades and reads run out of time,
which the tester's case showed. Those are now withdrawn, and made anew with each run.

### The other side has no room

A write, call or trade that the budget refuses has done nothing, so the turn that hears of it is undone in the same way. Each try replays the handler, which gives the call once more (`owner/refusals.rs`).
Holding the letter at its target was rejected: the caller would get `timeout` after 2 s, which ends it too, and leaves it in doubt.

The refusal names the creator whose share is full, and only one that names the handler's own counts. One that must not be tried again is reworded as it arrives, so the log tells a new owner that too.
That is done if the callee had had an effect, if a script wrote the message, or if the call was all that its handler had done. A script's key no longer keeps such a refusal, as it never kept `overloaded`.

An object's letters arrive in order, so a write or call is made again only while it is its object's last letter. The first rule for that was too weak: see [bug 569](569-retried-write-lands-late.md).

## What is left

- **It keeps another handler waiting.** After ten minutes it gives up, as a start's callee does. The one that waits for its lock may be the only one that would make room, and then neither could ever end.
  At first only those who were waiting counted. But a full shard refuses a wait for a lock, so the lock stayed taken for good.
  A creator could also keep an operator's object locked for good, since it pays for the handlers that it starts there.
- **The waiters hold much memory.** Past a quarter of the budget, further ones get their error, or none could ever end: see [bug 532](532-room-waiters-deadlock.md).
- **The share is another creator's.** That creator could keep its share full, and so hold the handler's claim, which was [bug 332](332-strangers-start-holds-a-shop.md). Its quota could end the handler on 62b93f0 too.
- **Its object has posted a later letter, or has a new owner.** The write or call would land after that one, which cannot be undone. A new owner does not know whether there was one. So on a busy object only trades are made again.
  Telling targets apart, and logging that a letter has been passed, would spare some of these, but not the kind.
- **A start waits for it.** Its [own rules](60-start-never-succeeds.md) make a call again after `overloaded`, and not after `limit`.
- **The callee had had an effect or drawn a random number.** A second call would repeat that. A callee that waits for room itself gives its caller `timeout`.

The first two follow from finite memory: if handlers that have begun need more than a node has, some must fail or none can end. The only other way is to exempt them, which made nodes abort.
The rest would trade an error that the caller sees for a hang or a silent wrong answer.

## Tests

`crates/sim/tests/stories/room.rs`. Four are marked: for the first two of those cases, for a later letter and for a new owner. The first marked test asked all 120 to finish with nothing deleted, which the budget forbids.
Its successor requires that none fails, that each finishes once as room is made, and that the shard stays within its reserve.

A build that made a third of all turns after an effect wait once for room passed 300 seeds. The first version failed over a third of the first 30.

Another build refused an eighth of all scripts' writes and calls for want of room. In 1,200 seeds it made 1,422 calls again, and no check on data or order failed.
The checks on errors and delays did, since they allow no such refusal. A build that never tried again failed those as often, in 150 seeds.

## Cost

Such a handler keeps its claim and its locks while it waits, and its caller gets `timeout` where it got `limit`. Each try replays it. One that can never fit, and keeps no one waiting, stays until its object is deleted.
A creator whose handlers pile up so has its new waiting ones refused until it makes room, and takes from the room of other creators' waiting handlers meanwhile.
A turn after an effect that ends in a wait has its room checked twice. Each try of a refused call logs a letter and two records of its handler. The budget's message now names the creator. No format changed.

**Independent review.** On real nodes of 1 GiB, 16 shapes with trades, calls, sends, locks, spawns and timers met a full shard: with no fault, with a failover and with a restore. Fourteen finished once when room was made, and a waiting trade kept no coins reserved. Two faults were found. A branch of `world.all` that waits for room is lost if another branch gets its answer meanwhile: of ten further shapes, five ended with "took another path" and one never ended. And 200 handlers whose own notes filled the budget all still waited after eleven minutes, while their creator and another were refused in that shard. 62b93f0 finished all of those.

**Independent review.** After the repairs, all ten shapes with branches finished on real nodes, also after a wait of about 15 s. A failover during the wait ended the same four with `timeout`, in each of 4 runs.
In each, another branch had a trade, or a call that had been answered in time, whose deadline passed during the wait. That is [bug 542](542-failover-times-out-a-held-back-branch.md).

**Independent review of the call that is made again.** On real nodes of 1 GiB, 54 handlers with writes, calls and trades met a full shard: with no fault, a failover, a restore, and four kills and pauses while room was made. So did 28 in the full shard itself, and 36 with callees, most of which had effects. Nothing applied twice.
One failover ended three with the error, as a failover between a call and its refusal may. A write could land after a later one, which is [bug 569](569-retried-write-lands-late.md).
A handler with no earlier effect still ends half-way if one branch of `world.all` is refused while another's call lands.
