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

A write or call has its clock at the caller, and its delay at the target. The word that [lines already send](bugs/2406-calls-time-out-in-a-surge.md) now also covers a callee in a queue, a start and a suspension. No message changed.
