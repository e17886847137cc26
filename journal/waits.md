# Why each wait is needed

[The promises](../docs/promises.md#what-needs-a-failed-server) list the waits by which one piece of work comes to need another's failed server. A row may stay only if the order of changes or a trade's safety forces it.

| This waits | Without the wait |
|---|---|
| A handler or write, for a rival that holds | It would come between the rival's check and its record. The model's `each_clause_is_needed` has a case for each way to pass that is barred. |
| A read or trade, for its object's open letters to that target | It would see the earlier handler's changes without its write, though that handler came first (`ReadsPassDeclared`) |
| A call that holds, for all of its object's open letters | Its callee could ask any of their targets, with the same result (`CallsPassDeclared`) |
| A delete or `_upgrade`, for the holder | A paid handler would end half-way, or old code would run on new state |
| An event, for a start that has begun | It would run on state that is half made or half converted |
| An event with a `stay` or from a token with regions, for the avatar's server | Only that server knows the stay. A game server could spend an offer after the avatar's next stay had begun. |
| An avatar's event, a letter or a timer, for the first turn of the one before | The two would change places |
| A send or timer, for an earlier one that is being tried again | The same |
| A count, trade or burn, for a verdict | It would show half of a transfer, or spend reserved items |
| A list of transfers, a new watch or a streamed view, for a verdict | The other side may already show the transfer, and a later look at this side must then show it too |
| A write with `if_version`, for a verdict | The trade may have been answered already, and the version that it raises would still match |
| A delete, for a verdict | The trade could give items to an object that is gone. If the object is the seller, its sale came first, and may yet succeed. |
| A client's request, for its earlier write or delete | The two would change places |

Three short waits are the time that it takes to tell a failed server from a slow one. A handler with no effect keeps the gate for 200 ms of a read and 350 ms of a knock, and a vote for 250 ms.
Shorter times would have such handlers start again without end on a slow line. [Bug 380](bugs/380-question-delays-its-client.md) has the argument for a client's order.
