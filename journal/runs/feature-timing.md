# Timing each feature

The workloads time the main job. A feature that none of them uses could be slow, or slow down faster than its input
grows, and no one would know. `crates/bench/examples/features` times 24 of them, one request at a time, through the
client library and HTTP, at a usual size and ten times that. `workloads/many-scripts` covers a node that is full of
scripts and suspended handlers.

All figures are from five nodes on five cores of a 32-core machine that other builds and tests kept at a load of 40 to
130. They share its disk and memory, so only large differences mean much.

## Listing was quadratic

Ten times the size cost at most about ten times the time everywhere but here. A shard has no index of ids, so each page
of 1,000 scanned all of it, and held the core for about 6 ms.

| Listing a region through the library, median | 10,000 ids | 100,000 ids |
|---|---|---|
| A scan for each page (882eec3) | 10 ms | 618 ms |
| One scan sorts the next 16 pages (05e175a) | 6 ms | 127 ms |

The owner keeps those pages in step with creates and deletes, so a page is as fresh as a scan would be. A first page
is still a plain scan, as most regions fit in it. Two long listings in one shard push each other's window out.

Two options were not built. An index of all ids would cost every object memory and every create time, for a rare
request. Sorting the whole region at once would hold the core for longer the larger the region.

## Luau's heaps had small pages

In `many-scripts` at 5,000 events and 4,700 wake-ups a second, the owner's core was 97% busy: about 100 µs for each
handler. The profile was flat, with no symbol over 8%, and led by the first touches of a script's tables, strings and
bytecode. The first guess was that scripts were being evicted and loaded again, because the heaps stood at almost
exactly the cache's 256 MiB. That was chance: loading did not show in the profile.

Luau took its memory from the C library, in 4 KB pages, while the rest of the node had mimalloc's huge pages. Asking
glibc for huge pages took p99.9 from 229 to 157 ms in one pair of runs. Luau now uses the program's allocator (bd5c717).

| Alternating runs of 30 s | p99 | p99.9 |
|---|---|---|
| The C library's allocator | 249 and 1,290 ms | 315 ms, and 0.5% errors |
| The program's allocator | 145 and 74 ms | 239 and 114 ms |

The second build also had a quarter of an hour of other changes, and all nodes' CPU time did not measurably fall. It is
not a cure: a later run of 45 s fell behind and had 1.7% errors. The goal of 100 ms at p99.9 is not met on this machine.

That run showed a gap in overload control. A queue refuses work when it is long, or when its oldest request is a second
old. With 20,000 creators no queue is ever long, so nearly half of the errors were timeouts and not quick refusals.
[overload.md](../overload.md) has the cure.

## Python

The probe later got the Python client as a third way in. These figures are from five nodes on eight cores.

| Gap | Before | After | Cure |
|---|---|---|---|
| Making 2,000 objects, three runs | 5.0 to 7.1 s | 34 to 36 ms | The client had no bulk load, so each object cost a read of its region's clock and a commit |
| An event that changes nothing, one run | 3.3 ms | 1.2 ms | The client's key forced a commit. `first_try` spares it that, as the gateway's own keys were |

`load` always sends a key, though that costs the cluster a key for each object for a day. Without one, a resend would answer `exists`
for what its own first try had made, or mint again what had since been spent and deleted. The client also lacked announcements and shared watches.

Two gaps remain. A watched update costs Python about 25 µs, ten times what it costs the library. A first change in a region still reads its clock.

## Left as they are

| Seen | Why |
|---|---|
| HTTP reads took 3 to 4 ms, against 0.1 ms through the library | A wrong lead. The nodes were waiting for cores; on their own cores the reads took 0.3 to 0.9 ms |
| A lone client that sends kilobytes back to back waits in steps of about 2 ms | The node judges load by bytes, and gathers input. `--gather-ms` sets it |
| A redeploy takes 100 ms, and a new script 7 | Its answer is held so that the deployer's next event finds the new code |
| A loop over 100 cold objects takes two round trips | It fetches 64 ahead |
| 60 of 1,000 watchers once ran twice | Probably one shard's watch was lost in a stall, and resumed with the current view. The probe now counts versions |
| Memory and disk rose for the first 15 minutes of `world` | That fits each shard's 2 MiB ring of transfers filling. Both were then level for 15 more |
