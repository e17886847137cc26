# Shortages and clocks

Testers of 0.4.0 ended paid handlers in five ways that were the runtime's own doing: bugs [11300](bugs/11300-a-shared-limit-of-the-engine-ended-paid-handlers.md) to [11304](bugs/11304-a-long-start-timed-out-its-callers.md).
[The list of refusals](refusals.md) had missed them, since it was made by reading `crates/world` alone, and took every `timeout` for a silent server. Two rules replace the single cases.

## The engine only reports a shortage

A frame is only a cache of a handler's notes. So a handler between turns can always give its memory back.

| Option for a paid handler past the bound | Judgement |
|---|---|
| Exempt it | The shards' budgets would still bound its bytes, but nothing would bound a VM's table of strings, which Luau grows in one step. |
| Wait for room, as in a full shard | Sleepers may fill the bound for 30 days, so it could wait as long. |
| Drop its frame | Chosen between turns. It cannot serve a turn that is paused at its trade or preempted, since that turn is in no notes. |
| A reserve of the same size, for those turns | Chosen. Frames between turns never stay in it, so it drains by itself. A turn that finds it full is undone, and waits. |

Strings need no refusal at all, since another VM always has room. A VM is short only if the *other* handlers hold over half of the bound, and none starts in such a VM. With the plain sum, a handler of 99,000 strings would have moved for ever.

## A call fails only if its target is late

| Option | Judgement |
|---|---|
| Put answered handlers ahead of woken sleepers | It mends one crowd. A crowd of receipts, or a queue that rests for its traffic, would do the same. |
| Stop all of a handler's clocks while it has an obstacle | Two waits for one failed server would then add up. |
| Take a stopped clock's alarm away | Each path that looks at a wait must then restart it, and one that forgot would hang. |
| Ask at the deadline who owes the next step | Chosen. A read also gets back the time for which it had its answer, or a second fetch could begin with none left. |

A write or call has its clock at the caller, and its delay at the target. The word that [lines already send](bugs/2406-calls-time-out-in-a-surge.md) now also covers a callee in a queue, a keeper that is at work, and a suspension. No message changed.

## The known ones, tried again

| Case | Now |
|---|---|
| [357](bugs/357-handlers-outgrow-the-reserve.md): paid handlers outgrow a shard's reserve | A heap no longer counts, since a handler between turns drops it. Notes and lasting data still do. |
| [6102](bugs/6102-anothers-full-share-ends-a-paid-handler.md): a stranger's full share holds a shop | Unchanged |
| [5403](bugs/5403-starts-did-not-wait.md): a start waits for a callee that lacks room, even in `pcall` | Unchanged |
| K74: a lock does not change hands for 30 s | The waiter now outlasts a holder that runs or sleeps, for ten minutes. A circle of only locks still ends by its timeout, and a burn by its undecided trade. |
| K75: 2,000 script names, a full inventory, no room for a callee's result | Unchanged. The manual names each. |

**Where memory is really gone, no fix exists.** Take a shard with room for *n* records, and *n* + 1 handlers that have each been paid and will each store one. What a handler will store is not known before its payment, so any rule admits such a crowd, unless it sets a handler's most aside, which is 30 MB.
One of them can then only wait, end or overfill the node. Overfilling was built, and made nodes abort.

While it waits, it must keep its object, or later handlers would see it half done. So a shop is either blocked or loses the sale, and 6102 and 5403 are the two sides of that choice.
The runtime waits for ten minutes, and a script can choose the error with `pcall` or a `timeout_ms`. Those two were argued again, and nothing new was built for them.
