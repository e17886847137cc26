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
| A change of owner | The heir pinned all before it served, and the last owner unpinned all in one step | Each does 500 or 1,000 in a step, while it serves |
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

Four nodes shared four cores of a busy host, in a build without link-time optimisation. Each watch has its own object, and there are 500 creators. Counts are for each node, and each figure is of one run.

| Case | 0.3.0 | Now |
|---|---|---|
| Share of a core with 10,000 idle watches | 0.16 | 0.02 to 0.03 |
| With 200,000 | Not reached | 0.02 to 0.04, which is what 5,000 take |
| 50,000 watches, and a pause of a second | The load itself stopped the cluster, at 47,500 | 30 s later 0.02 of a core, no fetches, and no failed write |
| 50,000 idle listens | 0.08 | 0.02 |

With 50,000 watches or listens, no write failed after a kill, a restart of all, a node that ran an eighth of the time, or a split. The longest took 500 ms, in a split.
Targets that do not exist, a bound of a minute, and one creator with 30,000 made no difference. A bound of 0 costs 0.1 of a core, for watermarks every 5 ms.
A bound of 5 ms is lost and regained all the time. With a `_watch_lost` that writes, that took 0.6 of a core, and takes 0.33 now that doubts pay for their second looks too.

With 200,000 watches a node, moving a shard is itself much work: some 20 µs for each watch, nearly all of it cache misses. A paused node's four shards come back a second apart.

| Version | Longest write while they move | Share of a core, 5 to 7 s after the pause |
|---|---|---|
| The first | 1.7 s | 0.46 |
| An owner unpins in slices, and its heir's watchers wait for their views | Over 2 s | 0.28 |
| The heir serves first and pins afterwards; a new source alone queues no watcher | 0.8 s | 0.49, on a busier host |
| A pin lives in its replica's row, and rows are loaded ahead | Not measured | 0.21 |

The last column depends on the host's load and on how many moves fall in those two seconds, so it shows no more than the trend.

### The simulator finds it

With the core put back as it was before `92547c23`, all 21 seeds under 400 that have a gallery fail, from seed 17 on. A node asked 1,440 to 7,680 questions while a source was late, and may ask 300 a second.
The stories counted 12,408 questions with the beacons lost, 9,000 subscriptions at once, 61,200 renewals of 1,200 listens in 100 s, and 11,031 questions of 500 lookups.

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
- In a cluster of thousands of shards, most cohorts have one target. Their checks then cost about as much as their watermarks. That was not measured.
- A source that loses its shard or a subscriber ends all those subscriptions in one step.
