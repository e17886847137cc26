# A region's stream

A game server could follow 1,000 fixed ids on one stream, and never heard of what spawned. Tried as a studio would, showing a region was impossible.

## Who works out a spawn

The owner only shows objects, and says when it has shown them all. The client remembers each object's life and version, and turns that into spawns, views and deletes.
So a failover, a split, a reset and a slow reader all have one cure: ask again, and report the differences.

| Option | Why not |
|---|---|
| Log each region's changes, for a client to resume from | Every event would pay for it, and emits are not logged. |
| Share one follow among a gateway's callers, as watches by id do | A newcomer needs a cached copy of the region and a proof that it is fresh, and the owner could no longer check each caller's rights. A region has few servers. |
| Scan the shard for each stream, as a listing does | Each avatar that arrives opens a stream on its own shard. At 19 arrivals a second and 50,000 objects, that is an estimated 1% of a core for each shard. |

None of these was built. A shard indexes its ids when it is first asked for a stream, so one with no streams pays nothing.

## Which avatars

An avatar and its attachments are in another shard, so the client follows each as a part of its own. That shard shows nothing unless the avatar is placed in the stream's region.

The first plan took the list of avatars from the region's newest frame. But a server learns of an avatar before it can list it, the list is lost in a failover, and a frame could open
5,000 parts for names that do not exist. So each placing tells the old and the new region by letter, and the region keeps a roster. That costs two letters for each handover.
A roster is a hidden object with a store, which needed no new format. It counts among the objects of `status` and of a backup.

## Figures

Five nodes on eight cores, built without LTO, on a busy host. The times run from the start of the command or request to `synced`.

| Objects | `watch --region`, ms | HTTP, read by Python, ms |
|---|---|---|
| 100 | 26 | 5 |
| 100,000 | 543, 375 | 625, 736 |

The Python reader of the large region fell behind once and twice. Each time the owner listed the region again, so a reader that is far slower than its node makes a very large region dear.

## Checks

The simulator's `messages` checker replays each stream and compares it with the region. These mistakes were planted, and run on the seeds that have squares:

| Mistake | Seeds until caught |
|---|---|
| No `missed` after an interruption | 7 |
| `synced` deletes nothing | 11 |
| A creator's stream gets an avatar's emits | 2 |
| A new roster keeps the parts of avatars that have left | Not in 80. The avatar's own shard empties such a part, so a reader sees no difference. |
