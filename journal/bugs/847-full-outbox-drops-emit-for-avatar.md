# Bug 847: a full outbox drops an emit for one avatar

**Fixed.** The tests are the last two about full outboxes in `stories/messages.rs`.

## How it showed

In seed 51000672, whose outboxes are tiny, a stream lacked an acknowledged emit and had no `missed`. Only the creator's log told of it.

## Cause

The avatar's shard passes such an emit on to the region as another letter of its creator's. It refused if that creator had no room left there for letters, as with 20,000 undelivered to the region's shard.
Kept emits take one letter, and are not affected.

## The cure

| Option | Judgement |
|---|---|
| Pass it on in any case | A failed region would take unbounded memory in other shards. |
| Give the stream a `missed` | That lists the whole region again, so one overloaded creator could keep a game server busy. |
| Defer the first letter while the outbox is full | Two full outboxes wait for each other, as the second test shows. |
| **Defer it only while the way on also holds a letter for a roster** | Chosen |

A letter for a roster leads to no further letter, so it always ends, and then one more emit may go. The wait is the one that [every letter has](../deferred-letters.md), with its order.
The sender's outbox fills in turn, and `world.emit` then raises `overloaded`. Room is judged when a letter arrives, so an outbox can pass its bound by one queue of them.
