# Which waits for a failed server are forced

Each row of [the manual's table](../docs/promises.md#what-needs-a-failed-server) was held against one question: what would a caller see if the waiter went on?
The verdicts are by reasoning. [Bug 94](bugs/94-waits-forced-by-order.md) has tests that such waits end.

| This waits | If it did not | Verdict |
|---|---|---|
| A handler or write, for a holder that it cannot pass | Both could pass one check, or one would see the other half done | Order |
| A read or trade, for its object's open letters to that target | A script would miss its object's own write. It needs that target anyway. | Order |
| A call that holds, for its object's open letters to any target | Its callee could look there, and miss an earlier handler's write. Without the shortcut of letting go, that handler would still hold the object. | Order |
| A delete or `_upgrade`, for a holder | The holder would end half-way, or run old code on new state | Order |
| A handler that is kept for the new code | Nothing: the old code can serve it | [Bug 311](bugs/311-upgrade-holds-events-for-a-failed-server.md), and the row is gone |
| An event, for a start that has begun | It would run on state that is half made | Order |
| An event with a stay, for its avatar's server | It could act for an avatar that has left. It names that object, and so needs it. | No bystander |
| An avatar's event, a letter or a timer, for the earlier one's first turn or retry | `open`, `close` could land as `close`, `open` | Order |
| A count, trade or burn of reserved items; a list of transfers, a new watch or `if_version` there | The other side may have shown the trade already. The items, the list and the version all depend on the verdict. | A trade's safety |
| A client's request, for its own earlier write or delete | It would not see that change | Order |

A client's requests also wait behind its question to a failed callee. Order forces that only while the caller may yet succeed, so it is [bug 380](bugs/380-question-delays-its-client.md).
