# Bug 52: memory outside the quotas killed all four members

## How it showed

Five nodes had 1 GiB each. One event began a loop of 60 KB sends to handlers that sleep. The owner aborted at 930 MB, and so did
each heir, and each again at every restart. Twenty creators did the same with plain objects, each within its quota. 250 sleepers
kept 250 old versions of a script, which took 100 MB.

## Cause

The limit on waiting handlers counted only Luau's heap, and after a takeover not even that. And no limit covered all of a
shard's creators.

## Fix

A shard has a budget (`owner/budget.rs`), which a server works out from its own memory (`server`: `memory.rs`). It bounds the
shard and not the node, so that what an owner may hold, its heir can load. [Limits](../../docs/capacity.md#a-shards-memory) has the rules.

Each waiting handler holds a charge on its shard, which is given back when it is dropped (`pool.rs`, `owner/suspensions.rs`). A new
owner charges the handlers that it adopts. A creator's sleepers may also keep only 128 MiB of arguments, notes, locks and code.

Replicas are bounded apart. Watched objects are weighed ten times a second, since they can grow after the watch is set, and a
creator's watches past its part are lost until it has room (`owner/watches/room.rs`). Other large replicas lapse sooner once they
crowd their node.

| Considered | Why not |
|---|---|
| Letting handlers with effects grow freely | One write and a sleep would then lift the budget. They get a reserve of half the budget |
| A fixed reserve | A released world may be far past it, and its handlers would end half-way. The reserve lies above what a shard holds at its takeover or restore |
| Refusing the operators' objects too | One creator could then keep avatars from being made |
| The smallest node's budget, in the map | It changes the map's format. Nodes of one cluster are asked to be alike |
| Dropping failed sends to make room | That loses data |

The first version had one reserve for everything, and exempted all that ran on the operators' objects. An independent review
broke it in three ways, each of which now has a test beside those below:

| It found | Now |
|---|---|
| A creator's sends to an operator's object, whose handler sleeps, still killed the owner | The creator who starts such a handler pays for it |
| One creator grew its objects by `world.write` into the reserve, and no other could then grow at all | What one holds past three quarters does not count against the others, nor what the operators hold past a half |
| Large results filled the reserve, and all keyed requests were refused for a day | Lasting memory, passing memory and keys each have a reserve of their own, and large results have none |

Its second try found three more:

| It found | Now |
|---|---|
| An operator's handler that passed a creator's event on to a sleeper made the operator pay, and the owner died | The operators' sleepers may keep one budget, and their failed sends half of one |
| Beside the operators' half, a creator under three quarters still locked the others out | The three quarters are of what the operators leave |
| After a failover the operators' keys counted against creators, for a day | The keys that a shard comes with count as the operators', until their holder is seen to be another. So each failover can let idle holders' keys past half the budget go uncounted |

On five nodes of 1 GiB, twenty creators then grew objects, stores, timers, sleepers, locks, scripts, keys, watches and letters at random
for two minutes. No node passed 522 MB, also through one node's death and a restart of all. A flood of watches alone, or of letters alone,
did kill nodes then: see [bug 150](150-data-in-transit-has-no-budget.md).

## Tests

In `crates/sim/tests/stories/budget.rs`: `creators_together_stop_at_the_shards_budget_and_the_largest_first`,
`a_full_shard_still_reads_deletes_and_finishes_what_has_had_effects`, `a_shard_that_is_far_over_its_budget_opens_and_finishes_its_handlers`
and `sleepers_are_charged_for_their_arguments_and_their_old_code`. The file's last two tests are of replicas.

## Cost

The budget assumes that all of a node's shards may be full at once. So on a node of 1 GiB one creator gets 19 MiB of a shard,
which is less than its quota, also while the node's other shards are empty. Each wait costs a few more table look-ups. The server
depends on `sysinfo`. No format changed.
