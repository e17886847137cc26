# Sends, timers and watches that fail

**Problem.** A vendor takes a buyer's coins and sends a warehouse the order. If the buyer's shard was down for 2 s just then,
the warehouse's trade timed out, a line went to the creator's log, and the goods never came. A fault cost a right answer.

**Choice.** The delivery is logged in the entry that ends its handler, in a table of its own. The options were weighed on paper.

| Where it could wait | Verdict |
|---|---|
| In the sender's outbox, unanswered until its handler succeeds | A creator's letters to a shard share one channel with a window of 4,096. One stuck pair would stop all its writes and calls to that shard, for a day. It also does nothing for timers and watches. |
| As a timer with a reserved name | Splits and backups come free. But timers have no order, and scripts would meet their limit of 10,000 through no act of their own. |
| In a hidden store | Ordered and backed up. But each change would raise the object's version, so a failure would break `if_version` and wake watchers. |
| In its own table | Chosen. It needs snapshot format 3 and backup format 4. |

**Once.** A retry's handler is not logged when it first pauses, as other sends' handlers are, because the row stands for it. The
entry that logs or ends the handler removes the row. A saved handler therefore needed no new field. The price is that a
handler which has slept, and then fails after a failover, begins its day again.

**Draining.** Only a send that has failed holds the next, until it has an effect or sleeps ([bug 504](bugs/504-a-send-passes-a-retry.md)). The others start as new sends do. One at a time,
a warehouse 40 ms from its buyers could empty only 25 a second, and a busier one would never have caught up after an outage.

**Bounds.** These rows have their own quota, so a stranger's failing sends cannot stop a creator's state from growing. Lists of
failures and strangers' sends stop at half of it. A send that finds no room goes on its sender's list. Holding it in the
outbox would lose nothing, but would let any receiver block a sender's channel by raising `timeout`.

**`--retry` skips handlers that had an effect,** unless one is named. Running such a handler from its start pays twice.
