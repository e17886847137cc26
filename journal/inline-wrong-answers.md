# The wrong answers of the inline trial

**Problem.** A trial on `5364db3` ran each request as it was decoded, with no queue. At 250,000 key checks a second for each node, one run
reported 291,631 wrong answers, and no one knew why. The beat changes the turn, so the cause had to be known first.

We rebuilt that trial, and ran `key-check` on four nodes for 6 s, on a busy host. Each row is one run.

| Build | Requests a second | Fault | Wrong | The first was |
|---|---|---|---|---|
| Inline | 500,000 | The same | 21,542, all of them `limit` | "a creator may have 100000 suspended handlers in a shard" |
| Inline | 1,000,000 | None | 211,917, all of them `limit` | The same |
| Inline, with the trial's other changes | 1,000,000 | None | 0 and 10,328 in two runs. Both lost nodes | The same |
| `5ae4323` | 1,500,000 | A node paused for 0.6 s | 0. Three in four were refused as `overloaded` | |

**Cause.** No handler gave a wrong value in the runs that kept their counts by code. The queue is what refuses excess work, and the trial went round it. An overloaded node's
watermarks came late, so its replicas were too old, and every key check paused to fetch. That made more work, until a shard had 100,000 paused handlers. Each
further one failed with `limit`, and the driver rightly counts an error as wrong unless a fault or overload may cause it.

**A wrong guess** was that a follower of that trial, which kept no state, had taken over with an empty shard. Such a node panics instead, which
is the failover that the trial saw.

## What today's product could still do

Its queue stops the spiral. But handlers that wait for a stalled owner have left the queue, so a busy shard can still gather 100,000 of them within one
timeout. Further requests then got `limit`, which tells a caller not to try again. Sends, timers and watches went on the list of failures, where they
should have been retried.

A handler that finds no room now fails with `overloaded`, unless it asked for a sleep or a lock. Those are the script's own choice, and still get `limit`. The limits on waiting handlers'
memory are unchanged, since a handler's first 4 KiB do not count towards them. The driver's check is unchanged too.

**For any change to the turn:** every request must still pass the queue's admission.
