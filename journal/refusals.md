# What can end a handler for a reason that is not its own

The rule is to refuse work before its first effect, and to let it wait after. This list was made by reading each place in `crates/world` that makes
`overloaded`, `limit`, `conflict` or `timeout`. It leaves out a handler's own limits, such as the size of a value, and what only clients can get.

A handler *waits* if the error names its own creator (`Cause::NoRoom`), or if the check passes once `suppose_endless` has lifted the bounds.
Its turn is undone and tried again. So give a new bound to `check_queue`, `check_share` or `check_budget`, and refuse letters through `refuse`. Inside `pcall`, the error comes at once.

## It waits

| Where | What is full | In `owner/` |
|---|---|---|
| Its own shard | The budget, and its reserves | `memory/budget.rs` |
| | The quotas of objects, stores, watches and sleepers | `check_share`, since [bug 2404](bugs/2404-quotas-and-lines-end-a-paid-handler.md) |
| | The outbox, emits for avatars, queued spawns and watches, or a way that has refused letters | `check_queue` |
| | The places of waiting handlers; the list of failures | `running/suspensions.rs`; `triggers/failed.rs` |
| Its target's shard | The queue, the log, or the room for large requests | `front/letters.rs` defers the letter |
| | Any of the first four rows, for its write or its callee | `callers/patience.rs` keeps it ([bug 2400](bugs/2400-refused-call-is-passed.md)), or else `running/refusals.rs` makes it again |
| | The line at a start or a gate; the keys, or their room for results | `as_shortage_at` |
| | A long queue, or any line that moves | Its time starts anew ([bug 2406](bugs/2406-calls-time-out-in-a-surge.md)) |
| A trade's party | Its holds, or its creator's share | `trading/trades.rs` |

A handler that has had an effect is not subject to its client's deadline, the pace of a line or lane, the count of its runs, or the bound on heaps that wait for one shard.

## It still ends, and is listed

| Error | When | Why it cannot wait |
|---|---|---|
| `timeout` | A server that it needs is silent, or its callee is slow in itself | The fifth promise asks for that. |
| `timeout` | A lock does not change hands for 30 s while its holder waits neither for room nor its turn, or a line at its target does not move | The holder may be waiting for it. |
| `conflict` | It is the victim of a circle, or its object was replaced | No order is left in which it could finish. |
| `conflict` | Its burn or destroy meets a trade that has no verdict for a second | That trade needs a failed server. |
| `limit`, `overloaded` | The full share is another creator's, or the avatars' | Whoever fills that share could keep the handler's object closed. |
| `limit` | Its creator's objects have used 2,000 script names, which is twice the quota, or its party's inventory is full | Nothing frees the first, and only that player the second. |
| The one that it waits out | It has kept others waiting, or waited while handlers nearly fill its share, for ten minutes; or such handlers fill a quarter of the budget | It may be in the way of the handler that would make room. |
| `partial` | A keyed callee has had its effect, and the keys' reserve cannot hold its result | The result is gone. |

Calls' keys last a day, so a paid call takes one from a reserve ([bug 11307](bugs/11307-a-shop-took-payments-while-its-keys-were-full.md)). This list is of 0.4.0. [Shortages and clocks](shortages-and-clocks.md) has what it missed, and `crates/world/tests/errors_after_effects.txt` is today's.

## Why the promise keeps two exceptions

**Room.** What a handler will need is not known before its effect. Paid handlers whose notes have filled the reserve each need more before any can end, so only an error or unbounded memory ends that wait.
Reserving each handler's possible megabyte beforehand would let a small shard run four at a time.

**A third crash.** If the sleepers of such a version still ran, each could crash a node in turn. If they waited for the operator, they would hold their objects, and keep a mended version's `_upgrade` from running. That was not built.
