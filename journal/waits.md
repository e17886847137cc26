# Why each wait for a failed server is needed

[The promises](../docs/promises.md#what-needs-a-failed-server) list the waits by which one piece of work comes to need another's failed server. A row may stay only if the order of changes or a trade's safety forces it.
So each clause was held against one question: what would a caller see if the waiter went on? The answers are by reasoning, except where they name a case of [the model](model-of-the-rule.md).
[Bug 94](bugs/94-waits-forced-by-order.md) has tests that such waits end.

| Row | This waits | Without the wait | Forced by |
|---|---|---|---|
| 1 | A handler or write, for a rival that holds | It would come between the rival's check and its record, so both could pass one check. The model's `each_clause_is_needed` has a case for each way to pass that is barred. | Order |
| 2 | A read or trade, for its object's open letters to that target | It would see the earlier handler's changes without its write, though that handler came first (`ReadsPassDeclared`). It needs that target anyway. | Order |
| 2 | A call that holds, for all of its object's open letters | Its callee could ask any of their targets, with the same result (`CallsPassDeclared`). Had the earlier handler not let go, it would still hold the object. | Order |
| 3 | A delete, for the holder | The holder would end between two of its effects, perhaps paid | Order |
| 3 | An `_upgrade`, for the holder | Old code would go on with new state. Events do not wait with it, since the old code can serve them ([bug 311](bugs/311-upgrade-holds-events-for-a-failed-server.md)). | Order |
| 4 | An event, for a start that has begun | It would run on state that is half made or half converted | Order |
| 5 | An event or withdrawal with a `stay` or from a token with regions, for the avatar's server | Only that server knows the stay. A game server that has handed the avatar on could spend or withdraw what its successor has set up. The request names that avatar, so it is no bystander. | Order |
| 6 | An avatar's event, for the first turn of its last | "Open, then enter" could run as "enter, then open". What the first will change depends on the answer that it waits for. | Order |
| 6 | A write, call or send, for the one before to that target; a timer, for one that fell due before | `open`, `close` could land as `close`, `open` | Order |
| 7 | A send, for its sender's that is being tried again | The same, when the retry succeeds. A sensor's `left` came before its `entered` ([bug 1304](bugs/1304-a-retried-send-passes-a-later-one.md)). | Order |
| 7 | A timer, for its object's that is being tried again | A gate's `_open` ran after its `_close`, and it stayed open ([bug 1303](bugs/1303-a-retried-timer-passes-a-later-one.md)). The wait ends after ten minutes. | Order |
| 8 | A count, trade or burn of reserved items, for the verdict | It would show half of a transfer, or spend items that the other side already has | A trade's safety |
| 8 | A list of transfers, a new watch or a streamed view | The other side may already show the transfer, and a later look at this side must then show it too | A trade's safety |
| 8 | A write with `if_version` | The trade may have been answered already, and the version that it raises would still match | A trade's safety |
| 8 | A delete or `world.destroy` of the side that has voted | The trade may have committed, and its items would go to an object that is gone | A trade's safety |
| 8 | The same of the side whose handler trades | This side could still abort, so no item is at risk. But the sale came first and may yet succeed, and "buy, then delete" would run as "delete, then buy". The removal gets `conflict` at once, until the trade's own timeout. | Order |
| 9 | A client's request, for its earlier write or delete | It would not see that change | Order |

The last clause of row 8 is the weakest, since a trade lets its client's other requests pass. To abort the sale once its buyer's shard is overdue would end that `conflict` after 200 ms and not 2 s. It would also fail sales to a buyer who is only slow, so it was not built.

Three short waits are the time that it takes to tell a failed server from a slow one. A handler with no effect keeps the gate for 200 ms of a read and 350 ms of a knock, and a vote for 250 ms.
Shorter times would have such handlers start again without end on a slow line.

A client's requests also wait behind its question to a failed callee. Order forces that only while the caller may yet succeed, so it is [bug 380](bugs/380-question-delays-its-client.md).
