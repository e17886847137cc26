# Atomic until the first effect

[Claims](claims.md) have since carried this past the first effect, and replaced the right of way.

## The problem

In 0.1 every wait ended a turn, and only a real wait did. Scripts written the ordinary way went wrong with no fault at all:

- A bank that checked a balance, paid out and wrote the balance back paid 200 from 100 on a double click.
- With 10,000 buyers at 40 ms, a stall that checked `left` and lowered it after its trade sold 140,000 of a stock of 50,000.
- One player's quest raised `conflict` on a cold replica and worked on a warm one.

The simulator missed all of these, because its one script never checked before it acted.

## Options

| Option | Result |
|---|---|
| Lock the object while a handler waits | Right, but 12 sales a second at 40 ms, and a paused buyer stops the stall. Measured with `world.lock` at the top of `buy`. |
| Start again from nothing when a read is outdated | Not built. Every rival's `left` is outdated by the time that its vote comes, so one sale would succeed in each round trip. |
| Escrow for counters | Not built. It covers `left -= 1`, and not a seat, a price or a name. |
| **Run again when the answer comes, with the vote in hand** | The second run does not wait, so nothing can outdate it. |

The figures are of five nodes and the driver on three cores, with 10,000 buyers at 40 ms (`17b03a6`):

| Stall | Highest rate within the limits | Server cores at 35,000 a second | Sold, of 50,000 |
|---|---|---|---|
| Plain | 46,345 | 1.43 | |
| Checks and lowers its stock | 46,306 | 1.56 | 50,000 |

Both broke the limits at 48,315. A second run is small beside the rest of a purchase.

On the grid (`8e8498c`, five machines on eleven shared cores, one run at each rate) both held the limits at 35,000 a second and neither
at 45,000. Past that the plain stall answered up to 49,600 and the other 40,100, and its stock again sold out exactly. The plain stall's
run at 25,000 had a p99 of 258 ms.

The standard mix at 60,000 a second took 1.21, 1.24, 1.14, 1.17 and 1.12 cores, against 1.19, 1.19, 1.11, 1.08 and 1.12 for
0.1 in the same pairs, on a shared machine. That build had the other fixes of its day too. A profile gives the new
bookkeeping of turns about 0.4% of all samples, and does not explain the rest.

## Choices inside it

**A paused turn is checked by whole fields.** Running again is invisible and cheap, so a finer check would buy little, and
would have to watch every table access. A keyed store can join by listing its keys beside the fields.

**The verdict waits for the turn's end.** It used to be recorded when the vote was taken. An error in the record would then
leave goods paid and not recorded. Later trades still stand when they return, since earlier turns may count on them.

**No view is kept for a second run.** The first plan was to keep each answer, and to use it while no newer version had been
seen. That needs a table of versions for each object, and an avatar that moves would keep invalidating it. The node's replica
is never older, so the run reads it again. One trap remained: after `world.count(avatar, "coins")` and a trade, the replica
shows the handler's own hold, and the second count would wait for a verdict that waits for it. The read therefore remembers
when those items were last under no hold, and ages from then.

**After a sleep or a lock, only that turn runs again,** by replaying the notes of the earlier ones. Starting from the top
would sleep twice, and give up the lock and the vote.

**The right of way lapses, and rivals do not inherit it.** If those who yielded joined its line, one unlucky handler would
turn a busy stall into one sale for each round trip, for good. They keep their votes and all run before the next holder.

## What the simulator and trials found afterwards

| Case | Fix |
|---|---|
| A door's `_close` paused on a read, a touch set the timer again, and the door closed all the same | A paused firing is dropped. That would starve `after(0)` on a busy object, so the fourth in a row ran; in 1 seed of 4,000 that closed a door early. Now only a timer that is due at once has that cap. |
| Writes kept outdating a holder of the right of way, which took it again and ran before those who had yielded. One yielded to five runs in a row, and its sender's write waited 284 ms (seed 52,591 on `ac3fea4`). | They run before the holder's next run |
| A handler that had waited with no changes, and so had no place, opened a line when it yielded. Its client's write waited 583 ms (seed 50,331 on `ac3fea4`). The first guess, a paused handler with changes, was wrong for both seeds. | Yielding keeps only the place of a handler that has never waited |
| `world.read(self.id)` counted as a new read of every field | It counts as none |
| `world.all({ trade, read })` and then the record sold 40 of 3 | The vote is held back until the sibling reads are done |
| A check of the object's own coins took 39 where 3 were allowed | Own items are checked like state |
| A fresh read after the first trade took over one that an earlier run had left, and missed a change (2 seeds of 3,000) | A read that ends a turn recalls nothing |
| A read in a second run got its sibling's timeout | Calls are matched by their timeouts too |
| A `world.all` with a bound below its round trip rehearsed for 90 s | See below |

Branches that wait for reads overtake each other, which warm ones never do, and two `self.state.n += world.read(...)` then
lose an update. So such a run is only a rehearsal. Ending the eighth rehearsal with `stale` failed the second seed that we
tried, on a script that caught every error. The third run now makes its branches wait in order, which always ends.

## Lost updates inside tables

After an effect a handler cannot run again, so a false alarm is a visible error, and the check must be exact.

| Option | Why not |
|---|---|
| Compare the table's bytes at the turn's end | Two handlers that each write `0 + 1` leave the same bytes. It cannot tell `+= 1` from a write-back either. |
| Proxies | `ipairs`, `table.insert` and `#` bypass them, and every script would pay |
| A call before each table instruction | Every script would pay |
| **Luau's single-step hook, turned on by a replay** | Chosen. Only a handler pays whose table another has changed between its turns. |

Only the last was built. A loop of 200,000 table reads took 2 ms untraced, 9 ms traced, and 23 ms on a table of the state.
A turn of 17 ms then failed with `limit` whenever a rival touched its table, so a traced handler's budgets are 12 times larger.

A new read of a path lifts its guard, so a `print` of the value did too. The compiler already follows values for `check`'s
warnings. It marked a write-back whose path was at most printed, and a handler with no effect started again there.
[second-looks.md](second-looks.md) says what replaced that.

## Handlers of 0.1

Their notes begin with another format byte, which keeps them on the old rules. We stopped the released program with three
such handlers suspended, and opened copies of its folder with both programs. The states and items were the same.
