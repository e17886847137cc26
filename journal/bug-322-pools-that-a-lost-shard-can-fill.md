# Bug 322: work for a lost shard can still fill three pools

**Open.** No answer is wrong. The limits are those of 62b93f0, or were added to bound memory.

**How it shows.** [Bug 84](bug-84-waiting-work-uses-up-quotas.md) has most pools counted by the shard that is waited for. A reading of the others found these:

| Pool | It is filled by | Who then suffers |
|---|---|---|
| An object's 1,024 undecided trades | Those that one shard had under way when it failed | The object's other trades, of any item, until that shard has an owner. Gifts wait from 512. |
| A creator's 32 MiB of requests that wait for starts in one shard | Requests for objects whose `_init` or `_upgrade` needs the failed shard | Requests for its other objects there that are starting get `overloaded` |
| A token holder's 64 MiB of large HTTP bodies at a node, or a creator's 16 | Requests of over 8 KiB for the failed shard, until they time out | That holder's other large requests get `overloaded` |

The third is known from the code alone. The gateway's client takes no more than 32 MiB for one shard, so it takes a creator's token, or two failed shards.

**Why it stays.** No fix has been tried. The first needs the holds' weights by shard, and twice the holds for each object. The second needs to know which shard a start is waiting for.
The third reserves its room before the body has been read, which may name objects of many shards.

**Tests.** `crates/sim/tests/stories/pools.rs` shows the first two with small capacities, marked as expected to fail.
