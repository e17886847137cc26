# Bug 322: work for a lost shard could still fill three pools

**How it showed.** [Bug 84](84-waiting-work-uses-up-quotas.md) has most pools counted by the shard that is waited for. A reading of the others found these. No answer was wrong.

| Pool | It was filled by | Who then suffered |
|---|---|---|
| An object's 1,024 undecided trades | Those that one shard had under way when it failed | The object's other trades, of any item, until that shard had an owner |
| A creator's 32 MiB of requests that wait for starts in one shard | Requests for objects whose `_init` or `_upgrade` needed the failed shard | Requests for its other objects there that were starting got `overloaded` |
| A token holder's 64 MiB of large HTTP bodies at a node, or a creator's 16 | Requests of over 8 KiB for the failed shard, until they timed out | That holder's other large requests got `overloaded` |

**Cause.** Each was one sum, whatever its holders waited for.

**Fix.** Each follows bug 84's rule, that a group may hold no more than is free.

| Pool | Groups | Size |
|---|---|---|
| Undecided trades (`owner/hold_sums.rs`) | The shard that asked for the hold | Doubled. Gifts stop at half of what is free of 1,536, so they get past a lost shard's 1,024, and leave room for purchases. |
| Requests that wait for starts (`owner/queue.rs`) | What the object's start waits for. Lines and lookups of scripts are one more group. | Doubled, within the shard's budget as before |
| Large bodies (`gateway`'s `uploads.rs`) | The first shard that the request asks, for its holder and for the node | As before |

Requests often come before their object's start has made its calls, and a body takes its room before it names an object. So each is counted again once the shard is known, and gets `overloaded` then if that shard has no room.

Counting parked requests by their object was weighed. It is simpler, but many objects whose starts need one shard would fill the pool.

**Tests.** Both stories in `crates/sim/tests/stories/pools.rs`, and `large_requests_for_a_lost_shard_leave_their_holder_room_for_others` in `crates/cli/tests/http/uploads.rs`. Each failed before the fix.

**Cost.** An object can have 2,048 holds, of about 2 MiB together, and a creator 64 MiB of parked requests. One holder's large bodies for a single shard stop at half of its room: 8 MiB for a creator, and 32 for others.

**Independent review.** In 150 seeds, 40 keyed events each went to four objects whose starts changed what they waited for, with a small pool, and in some the owner was killed. Each served event applied once and in order.
Each refused one had done nothing, and applied once when it was sent again. By arithmetic, neither holds nor parked requests are refused at a load that fitted before. The gateway's part was only read.
