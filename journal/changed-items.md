# Changed items

One step of an avatar with 5,000 kinds sent 135 KB to every subscriber and follower, and an operator's mint logged the whole inventory.

The log was simple: `Effect::Supply` has only what was minted and burned. For streams there were three options.

| Option | Verdict |
|---|---|
| Keep a list of changes in the ledger | Not built. Every object would pay, and a stream that skips versions must merge them. |
| Send changes, and apply them to the replica | Wrong. A fetch can show an item that comes and goes between two updates, and no change would remove it. |
| Both ends keep the last inventory that was streamed | Chosen. It shares its bytes with the object until they differ, and one under 256 bytes is not kept. |

A short view names the earliest view with the inventory that it builds on. A receiver that lacks that one subscribes again. A hash would also do, but creators choose the bytes.
The same two types serve replicas, follows, regions' streams and HTTP.

The first version forgot that a subscriber which already holds the first view is sent none. Each new subscriber then cost everyone a whole inventory, which a story's bound on frames showed.

HTTP streams must ask with `items=changed`, since released programs expect `items` in every view. The client libraries put views together again.

| 100 avatars of 5,000 kinds, 3,000 steps and 3,000 reads a second, eight nodes on four machines, one run each | Server cores | Switches' part | p99 |
|---|---|---|---|
| ffeeafc5 | 2.14 | 0.81 | 39 ms |
| With changed items | 1.25 | 0.31 | 16 ms |

Format 9 has replaced this between nodes with [changed fields](changed-fields.md). A client's read still carries the whole inventory.
