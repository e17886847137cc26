# All that grows in a node

This list was made from the maps, sets and queues in the structs of `world`, `script` and `gateway`. An index is named with the rows that it follows, and ends with them.
B is a shard's budget, which follows the node's memory. The simulator asserts after every step that what a shard counts is within B and its reserves.

## In each shard

| Collection, and its indexes | Bound | Payer |
|---|---|---|
| Objects, with their stays, state versions, timers, watches, sensors and alarms | 64 MiB, and a share of B | Their creator |
| Stores, standing offers and feeds | 256 MiB, and a share of B | Their creator |
| Kinds, which are never removed | 2,000 | Their creator |
| Code and its copies | B/4 | Its creator |
| Failures and retries | 32 MiB, and a share of B | The sender's creator |
| Deleted avatars' names | 20 minutes' worth, counted in B | The operator |
| Waiting handlers, with their locks, gates, lanes, live trades and refused calls | 100,000, and a share of B | Their creator, and a stranger for its arguments |
| Changes that drafts may have missed | 4,096 for each object with a handler | Not charged |
| The outbox and its channels | 20,000 and B/12 for each channel. If one stands still, callees have their creator's share of B. | The sender's creator |
| Letters that are kept for room, and word of them; replies whose outcomes wait | Those of the outbox. Large ones share the queues' B/4. | The sender's creator |
| Deferred letters, at 256 bytes each | B/16. Past that, they hold up their creator's later letters from that shard. | The sending session |
| Queued requests | A second of work or 200,000, and 8,192 for a guest. Large ones share B/4. | The object's creator, or the guest |
| Parked requests | 10,000 for each object, and a share of B | The object's creator |
| Keys | A second B | The holder, for each creator |
| Results of events that changed nothing; transfers' versions | B/8; B/64. The oldest go first. | The shard |
| Unheard outcomes of letters; of creators' clients | B/2; B/2 ([bug 2409](bugs/2409-bounds-too-large-for-a-small-node.md)) | The session; the creator |
| Holds and their ballots | 8,192 for each object and asking shard | The trade's handler, in its own shard |
| Verdicts | Those of about a second, until their parties have settled | Not charged |
| The list of transfers | A ring of 2 MiB | The shard, so one creator can push out the others' rows |
| Frames; those that sensors have yet to see | B/16; B/16 | The region |
| Listeners' topics | 10,000, and one for each 16 KiB of B | The shard |
| Followed objects; streams | 100,000 for a connection, or 1,000 for a creator's; 256 for a region | The connection |

## In each node

| Collection | Bound |
|---|---|
| Replicas and their subscriptions | Idle ones lapse in 10 s, and much sooner once the large ones take 2 B, or the rows do |
| Loaded scripts | B, and 256 MiB at most |
| Handlers' heaps | Counted in their shards, and 512 MiB at most |
| Peeks | 200,000, and 20,000 of creators' |
| Unsaved entries; letters and views on their way | B/32; B/4 |
| Scripts' logs; rendered views; uploads | 16 MiB; 16 MiB; 128 MiB |
| Traces and costs; checked tokens | Rings; 4,096 |
| Rows for each creator, client, shard or peer | Their number, which an operator decides |

Each of a switch's buffers has a thirty-second of its memory.

## Trusted callers

Operators and game servers pay no share of B, but their bounds shrink with it. A session may leave B unheard, and a queue has B/512 places. A holder's keys for avatars may take 3 B, and their results B.

## Memory after an overload

It does not come back, but it levels off. Four nodes on four cores ran `bench workloads/market --objects 20000`, calmly and then sixteen times for 5 s at `--rate 400000`.
Each overload had about 200,000 purchases and half a million refusals.

| After | The calm run | 1 overload | 2 | 4 | 8 | 12 | 16 | 130 idle seconds |
|---|---|---|---|---|---|---|---|---|
| The nodes' anonymous memory, in MiB | 131 | 445 | 469 | 552 | 599 | 622 | 625 | 623 |

The last four overloads added 3 MiB, where single readings differ by up to 20. So no request leaves anything behind. Tables that keep their largest size would explain the rest, but no heap profile was taken.

## Since 0.3.0

- If no message to a shard has been delivered for 2 s, or one waits for memory, a handler that keeps others waiting may pass the limit on undelivered messages, within its creator's share.
- If thousands of watches on a node are lost again and again, they resume more slowly, at about 5,000 a second in each shard.
