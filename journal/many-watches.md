# Many watches

A replica is kept fresh by one watermark for each node, so an idle one costs nothing. Watches undid that. Each target was checked by itself, and fetched when its watermark was late,
which [stopped whole clusters](bugs/6400-one-pause-stops-a-world-of-watches.md). The rests that were meant to prevent this grew only with one creator's watches in one shard, so 500 creators with 400 each had none.
No test had more than a few different targets: `concert` has 50,000 watchers of one.

## The design

| Part | Before | Now |
|---|---|---|
| Is the bound kept? | A look at each target, up to every 20 ms | One check for each *cohort*, which is a source shard and a bound. A target has an alarm of its own only while it is in doubt. |
| A late source | A fetch for each target, again and again | One question to its node, which answers with a watermark as a frame. The pause grows from 20 ms to 1 s, and a node asks at most 10,000 times a second. |
| Telling the watchers | All at once, outside the queues | 1,000 in a step join their creators' queues. Second looks after a recovery come from one allowance for the node, past which a cohort rests by its size. |
| The replicas' memory | A walk of all targets every 100 ms | Running totals for each creator. The room is shared out only when it is short and something has changed. |
| Subscribing | All pins at once, and a walk of all pins every second | 5,000 on their way, shared equally among the shards. One pin tests a silent shard. |
| An owner steps down | It unpinned all in one step | 1,000 in a step |
| Renewing listens | Every topic every 2 s, and every unanswered one every 250 ms | 32 topics for each source every 2 s, which keep the rest alive. One question of 256 topics at a time after a loss. |

The question for a watermark is a `Subscribe` with no changes. Version 0.3.0 ignores that, so it needs no new format, and works as soon as the source's node is upgraded.
Until then, a watch whose beacons are lost gets `stale`. Listens need two new messages, so they renew every topic until the upgrade is finished.

## Options that lost

None of these was built.

- **Keep the fetches, under a budget.** It would still need a check for each target, and a budget that helps 1,000 targets does nothing for 50,000.
- **Ask nothing, and wait for the next beacon.** Beacons take one path, so a paused hop would then make watches stale, against promise 5.
- **A message that ends a listen.** If it is lost, the topic stays for good. A renewal names the time of its oldest topic instead, and the emitter drops all that are older.

## What went wrong on the way

- **A loss could go untold.** A cohort counted as lost 0.4 ms before a look would fail. A watcher that looked in between saw nothing wrong, and was never queued again. Seed 17 found it. A lost target that shows a view is now judged again.
- **A listen to an object of its own shard began with a gap,** because its first renewal ended it.
- **Every tie that was asked for by a frame hurried a heartbeat,** at first. Only a question for a watermark does now, so worlds with no watches send what they did.

## Figures

With 200,000 idle watches, a node uses 0.02 of a core, as it does with 5,000.

## What else asks again item by item

The question was whether the repeats can make their source later, and so feed on themselves.

| Place | What it does | Verdict |
|---|---|---|
| Listens; pins and `Replicas::resend` | See above | Could feed on themselves. Rebuilt. |
| Scripts' subscriptions | They are pins | Paced with them |
| Scripts' lookups | Each asked all members of its home every 250 ms, for answers that carry the code. Each answer had all lookups checked. | Could feed on themselves. A shard now repeats 100 lookups a second, and rests between checks by their number. First questions are still one for each lookup. |
| Fetches of reads and peeks; votes, prepares and commits; knocks, questions and sightings | Repeated only after a reset or a new reign, or once the owner has answered a probe (`resends.rs`) | A late owner is sent nothing twice until it has caught up. What waits is bounded by the limits on handlers and holds. The check walks what is unanswered every 50 ms. |
| Letters | The same rule, for each channel, with a window and a rest by bytes | Bounded |
| Replies that found no room | Each is asked for once a second, by bytes | They wait for memory, and not for a late source |
| Clients' follows | Asked again for a whole shard, with 16 MiB of first views on their way at most | Bounded |
| Sensors | They ask nothing. Their sweeps are work in the queues. | Bounded |
| Tracers | One for each object that has waiters, with pauses of up to 160 ms | They follow waits, and are never sent again |

## What is left

- While a node has any replica that is not pinned, the sweep for idle ones passes over the pinned rows too, a part every 100 ms.
- A source that loses its shard or a subscriber ends all those subscriptions in one step.
