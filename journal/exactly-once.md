# Exactly once, without logging reads

**Problem.** More than half of all events change nothing, and logging their outcomes would multiply the log's traffic. But
an event that was answered "sold out" and not logged could be delivered again to the next owner, and buy.

**Choice.** A client's batch names the owner's reign. Within a reign, unlogged outcomes are kept in memory until the
client has heard them. A later reign refuses the old copy, and a client that resends to it ignores the old reign's
answer. Keyed requests and scripts' letters have no client to keep that rule, so their outcomes are always logged.

These were decided by reasoning, and are held by `crates/sim/tests/stories/resends.rs`:

| Question | Rejected | Chosen |
|---|---|---|
| How is a forgotten session told from a new one? | Opening each session in each shard's log: a commit before the first request to each of 8,000 shards | A request carries the shard's clock from its first sending. A session is kept ten minutes past its newest request, and older requests are `expired`. |
| How is order kept? | Dense numbers for each shard, which a split would leave with holes | Numbers rise across all shards, and a batch names the unanswered request before it. |
| What is a letter's session? | The sending region or slot. It would move with a split, but each shard would keep up to a row for every region in the world, for ever. | The sending shard and creator. After a split, old letters keep the old session and go one at a time. |

**Found later.** Letters' sessions never expire, so their outcomes stayed for good when the last "heard" report was lost.
The simulator's check that memory returns to rest caught it. A receiver now asks a quiet sender (commit f1f0472).

**A trap in splits.** The map changes before the shard does. A sender with the new map would report as heard everything
for the lower half, while the unsplit shard still had letters for the upper half to come. Those would then be refused as
expired. Letters therefore say where their sender thinks the shard ends, and clients keep counting moved requests.

**Order outside the queue.** One client's requests to an object keep their order because they share the object's queue.
Reading for places where a request leaves that queue found two, and stories in `order.rs` showed both:

| What happened | Rejected | Chosen |
|---|---|---|
| A mint, burn or delete waited for a trade's verdict, and the client's later write or create went first | Parking the whole object, which lets one dead coordinator stop everyone's writes to it | A mint, or a burn of free items, no longer waits. Otherwise only that client's later requests wait behind it. |
| After a delete, a request found no object, had no queue, and got `not_found` ahead of the client's queued create | Sending every request for the id through the old queue, where a new creator's events would get `conflict` | It joins the old queue only if its own session has an unanswered request for that object |

The random workload had missed both, because its order checker leaves out mints, creates and deletes.
