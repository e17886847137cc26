# Changed fields, and a stream's cursor

Only an inventory was sent as its changes. A 4 KB avatar that moved ten times a second cost 48 KB for each read, a fresh read of an unchanged 60 KB object moved all of it, and a stream that broke for half a second got every object again.
The floor for a moved position is about 50 bytes in an update, and 300 for a fetch with its answer.

## What is sent

| Option | Verdict |
|---|---|
| Top-level fields that changed | Used only over HTTP, where readers need JSON. One changed entry of a large table would send the table. |
| The log's own edits | Not built. A stream skips versions, and a fetch comes seconds later, so the owner would keep every object's edits. |
| Both ends keep the last streamed view, as for items | Not built. Each newcomer, and each fetch between two updates, makes that base useless for someone. |
| A fetch carries hashes of the fields that it holds | Not built. It needs no memory at the owner, but creators choose the bytes, and a collision is a wrong answer. |
| **A trail: the last view that was sent to anyone, and the steps before it** | Chosen |

A step is the log's `Splices`, for the state and for the items. Every copy that an owner has handed out lies on the trail, so a receiver applies the steps from its own revision on, and keeps nothing but its replica.
If its revision is not among them, it asks for the whole. So a loss, a repeat, a failover or a split costs one whole view, and never a wrong one.
A trail has 64 steps at most, and half the object's bytes. An object that no one subscribes to keeps its trail for 10 to 20 seconds. An object under 256 bytes has none.

A fetch for the state leaves out items of 8 KiB or more, and the other way round. The limit is high because a handler that reads both would pay a second round trip.
A replica never loses a part that it has. Otherwise a late partial answer could take the items from a subscribed replica, whose reader would then race the stream for ever.

A subscription ends when its unread updates have cost as much as 8 KB: about 25 updates of a small object, 12 at 4 KB, and two at 60 KB. The replica remembers how long that took, and subscribes again only for a read that comes sooner.
Without that memory each read would pay for a fetch, a first view and all those updates.

## The cursor

A cursor is the revision of the newest change that a stream has shown in its region, given when nothing is left to show. A resumed round walks the region as before, and only names the objects that are no newer.

| For what was deleted | Verdict |
|---|---|
| Tombstones at the owner | Not built. They end with the reign or would have to be logged, so readers would need a second way too. |
| A count of objects in the cursor | Wrong. A reader may have seen a spawn after its last cursor, whose object is gone by the time it resumes. |
| The reader sends its ids and versions | Not built. It is exact, and covers avatars, but an `EventSource` cannot send it. |
| **The stream lists the unchanged ids** | Chosen. It costs about 20 bytes an object, needs nothing stored, and readers already drop what a new connection does not show. |

Avatars and their attachments are always shown again. They enter and leave a stream with no change to each, and have a revision in each of their shards.
A session uses the same cursor after a failover or a reset.

## What went wrong

- The first version asked the client's map for the world's format. A map that was handed out before the founding names none, so such a client never asked for changes. An owner now says the format, in a message that 0.3.0's clients pass over.
- A node of 0.3.0 refuses a query name that it does not know. So the Python and TypeScript clients ask again without the new ones.
- No seed made a partial replica until two in three were given a limit of one byte.

## Figures

Four nodes and the driver shared four cores of a host whose load was 55 to 100, with folders in memory, in `quick` builds. Each figure is one run. Bytes are steady, and CPU is not: equal runs differed by a fifth.

| Case | Part that gains | 0.3.0 | Now | Goal |
|---|---|---|---|---|
| A 4 KB avatar moves ten times a second and is read once: bytes for each read | Steps, and subscriptions that end | 48,400 | 630 | 1,000 |
| The same, µs more than with no read | | 290 | 145 to 175 | **20, missed** |
| A fresh read of an unchanged 60 KB object: bytes; µs more than of a tiny one | The held revision | 41,360; 192 | 411; 12 | 1,000 bytes |
| The same of the state of an avatar with 2,000 kinds | The same, and parts | 37,315; 109 | 404; none | |
| One field's change on a region's stream over HTTP: bytes; µs | Steps, and `state=changed` | 3,935; 45 | 152; 14 | 8 µs, **missed** |

The moving avatar's profile is flat. Of what the reads add, code for replicas and steps has 15%, and copying and faulting in its bytes has 20%. Most of the rest is a cold read's own cost in a lightly loaded cluster, where it makes each node take steps of its own:
a fresh read of a tiny object cost 150 to 175 µs in all on that host. A busy cluster was not measured. `city frozen`, at 120,000 objects and 6,000 events a second, sent 1.0 KB between nodes for each event.

## Checks

The checker `copies` compares every replica, and every view that a client follows or streams, with what an owner read from its ledger at that revision.
Sixty seeds built 13,770 replicas from steps, had 455 partial ones, ended 87 subscriptions, sent clients 9,061 changes, and resumed 65 rounds.

| Planted mistake | Found by |
|---|---|
| A replica applies all the steps, and not only those from its own revision | `copies`, in the first seed |
| A partial replica counts as whole | `copies`, in the first seed |
| A cursor passes over nine revisions too many | `messages`, in the seventh seed |
