# Facts of large values, and replicas that are edited in place

Only a move's changes crossed the network, but each end still went through the whole avatar. In `city`, a move of a 3 KB avatar copied it four times at the owner, and compared it with the last view that was sent.
Each subscriber then copied it twice, and walked all of it for private fields at the next read. Every search of a map first passed up to 48 fields to learn whether the map was wide.
Followers store bytes, and the log's record was already only the patch.

The floor is one copy at the owner, since the saved row must stay as it is until the change is saved. Everything else needs only the changed cache lines.

## The form in memory

| Option | Verdict |
|---|---|
| A tree of fields in place of flat bytes | Not built. Stubs, the log and every message rest on flat bytes, and a read would miss the cache at each level. |
| Undo records at the owner, so that it edits in place too | Not built. Fetches, snapshots and handlers all share the saved row. |
| A stub that hides private fields as it decodes | Not built. Notes, events and the encoder would each have to remember to strip them. |
| Flags in the spare word of each handle | Not built. A reader cannot set them, so every snapshot's load would have to walk all its states. |
| Caches by address, as before | Removed for landmarks and for public states. A cache must hold the value, so nothing could be edited in place. The landmarks kept up to 1,024 values for each thread, which is 64 MB at most. |
| **Facts in the value's own allocation** | Chosen, for values of 1 KiB or more. They take about 100 bytes, and end with the value. |

The facts say whether the value has a private field, where its wide maps' landmarks are, and which runs of fields differ from the map that it was made from.
A patch keeps the first fact true by looking only at its own fields, and a step carries it to the replicas. Finding splices looks only at those runs, unless two changes came between two views.
A replica applies splices in place if each keeps its length and no handler shares the bytes. Otherwise it makes one copy.

The count of references is now the project's own, since the library's has no room for a header that only some values have.

## When a subscription pays

An update was priced by the size of the whole object, items included, so seven unread moves ended a subscription to an avatar. It is now priced by what it has copied.
A subscription also keeps what its reads have saved, up to three fetches, so one long gap does not end it.

**What failed:** that alone made the opposite case worse. An avatar that moves 38 times between two reads stayed subscribed for longer, and a read cost 790 bytes in place of 620.
So a new subscription ends after three updates if they come twice too fast for its reads, and a replica subscribes again by the mean gap of its reads.

## A cold read's messages

The earlier guess was that six of the nine came from the reader's early check of its clock. Removing that check changed nothing, since the same step also logged the shard's clock:
any handler that waited made a quiet shard write and sync an entry. Now only a handler that is in the log does. The early check is made only where a fetch takes over 3 ms, since it saves one round trip at most.

| A cold read from a quiet shard, on an idle cluster | Before | Now |
|---|---|---|
| Messages more than for an event that reads nothing, if the owner's node has lately answered | 8 | Within the story's limit of 4 |
| From a node that has not | Also polls, and a tie's question and answer | Also polls |

A shard's sources of listens now share the 32 topics that it renews every two seconds, where each had 32.

## Figures

These compare commit 492d68c6 with the same plus these changes, in `quick` builds. `scripts/count` gave the instructions for each request.

| Part of `city` | Change | Before | Now |
|---|---|---|---|
| Searches for private fields | The fact of privacy | 3,590 | 330 |
| Peeks at stubs | One pass, and landmarks past the 48th field | 2,600 | 1,550 |
| Finding splices | The runs | 2,310 | 1,740 |
| Resuming a handler | A large view's note is encoded only if it is needed | 1,040 | 640 |
| Plain writes | One copy | 1,640 | 1,360 |
| Taking updates | Edits in place, for more updates than before | 2,040 | 1,860 |
| Listens | Shared renewals | 1,760 | 1,660 |
| **All of `city`** | | **175,700, with 84 allocations** | **169,500, with 77** |
| All of `world` | | 21,360 | 21,430 |
| A cold read of a tiny object | | 40,150, with 13 | 39,480, with 10 |

On four real nodes, half a `frozen` city missed its replicas in 15.4% of reads in place of 18.7%, and took 1.4 GB in place of 1.55. Those runs lacked the trial of new subscriptions and the loading ahead.
**No gain in time is shown for the city.** One pair of runs differed by 18% and another by 2 to 5%, on a host whose load was 45 to 90. The profiles suggest about 2%.

The rest are single runs on that host, with folders in memory.

| Case | Before | Now | Goal |
|---|---|---|---|
| A read of a 4 KB avatar that has moved 38 times since: µs; bytes | 88 and 122; 570 and 620 | 82; 660 | **20, missed**; 1,000 |
| Ten warm reads of 60 KB, µs more than of tiny objects | 12 | 1, within the noise | 10 |
| One field's change on a region's stream, µs | 19 | 13, where a tiny object takes 7 | **8, missed** |
| 200,000 idle watches on four nodes, of each core | Not run | 0.03, where none take 0.01 | 0.05 of one core in all, **missed** |

## What stands in the way

- **A miss is a paused handler.** It takes 39,000 instructions. A quarter of them are the fetch, and a third are the draft and its resumption. A read that follows 38 moves must be a miss or pay for 38 updates, so 20 µs needs a miss that waits as one row, as a sale does.
- **What remains of a move is mostly misses of the cache,** one after another, as a search jumps from field to field.
- **A handler that reads a view and then waits** still logs the whole view in its notes.
- **`#list` fills a stub.** For a list of 100 records in `self.state` that costs about 25 µs, since the list is also encoded again at the turn's end.
- **A state that has private fields** is still copied at each update, and stripped at the next read by another creator.

## Checks

After each update the simulator requires that a replica's fact of privacy agrees with a search, and `copies` compares the replica with its owner's object.
Sixty seeds edited 3,165 replicas in place, and took the owner's word that a state is public 70 times. The story `another_creator_sees_each_version_whole_and_no_private_field_of_any` holds a view across edits and a failover.
The planted mistake let a patch with a nested private field keep its state public. That story failed in its first seed.
