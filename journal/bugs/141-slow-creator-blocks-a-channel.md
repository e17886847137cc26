# Bug 141: sends that another creator was slow to take held up their creator's writes and calls

**Fixed,** by [deferring single letters](../deferred-letters.md). That replaced the chains below, which a flood over hundreds of slow objects still held up.

**How it showed.** It was found while fixing [bug 54](54-one-object-stops-a-channel.md), and release 62b93f0 has it too. Once 8,192 of one creator's requests
waited for another creator's objects in a shard, that creator's calls and writes to the shard timed out.

**Cause.** A send that finds no room stays with its sender, and letters between two shards keep their order. A full queue of the creator's own did the same.
So did slow sends from before a split, which went one at a time.

**The first fix.** While a send holds a channel up, the channel's writes and calls go a second time, in batches that leave the sends out.
They keep their numbers, so the receiver takes each once, and their order among themselves. One that finds no room is left for later and not refused,
since it would otherwise have waited. So are later ones to the same object. A channel that is not held up keeps its whole order, as before.

| Another way | Why not |
|---|---|
| Refuse the send to its sender's list | A large burst to a slow handler is delivered whole today, and would partly fail |
| Log the waiting sends at their objects | They would run in the receiver's own queue, which a stranger could then fill, and end with the receiver if it were destroyed |
| A channel of their own for sends | A call would often pass the send just before it, which no release has done |

**A further try.** A build put the sends into the second batches too. The later send still waited, and calls timed out in two tests that pass today: the batches go a window at a time, so everything stood behind the slow sends again.
Leaving out only the sends to slow objects would avoid that. But two chains could then end a batch at the same letter and hold different sends, so one lost batch could swap a pair's sends.
That needs chains with identities, or batches of their own.

**The fix for sends.** Chains now have ids. A send joins one if its object has under half a window of sends waiting, and no earlier letter of its pair was left out.
Sends get half of each window, so calls never wait behind them. The receiver needs to know nothing across failovers, since each chain starts from the oldest open letter.

**Tests.** The last seven in `crates/sim/tests/stories/channels.rs`.

**Cost.** One more field in two messages. A write or call that passes is up to 50 ms late, and may run before an earlier send to the same object.
It still takes its turn among the sends that its object's queue has already taken.

**Independent review.** The last of those tests loses one in eight batches, and adds failovers at both ends, splits and restores. It found [bug 336](336-writes-swap-after-a-split.md). With that mended, in 40 seeds every send and call applied once and in order.
