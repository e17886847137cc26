# Bug 11111: a node under a `ulimit -d` of 512 MiB can still abort when every kind of load meets a failover

**Open.** The fault harness found it: `harness fill --nodes 4 --seed 7 --memory-mib 512`. It shows in most runs, but not in all, so no test in CI is marked for it.

**How it shows.** The nodes are full of large objects that are watched. One node also serves 200 readers that read nothing, while busy boards, frames, transfers and sleepers' code go on. Another node is killed, and a backup is taken. The first node aborts for lack of memory.

**Cause.** The node keeps within its budget, with a heap of about 230 MiB of a usable 256. But only about 380 MiB are resident when its mappings reach 512.
Threads' stacks take about 40 MiB of those. The allocator's pages hold half as much again as the heap, and it never unmaps what it has freed. So the fixed 256 MiB are too few under `ulimit -d`. A cgroup counts resident memory, so it should leave more room, but that was not run.

**What was tried.**

| Try | Outcome |
|---|---|
| A slack of 20% and 16 MiB, in place of 25% and 64 MiB | Kept. Seed 6 passed, and seed 7 did not. The data was there before the other loads grew. |
| Buffers and caches that shrink ahead of a takeover | Kept. The heap before the kill fell from 204 to 178 MiB, and the node still aborted. |
| Creators' data stops at once at 75% | Kept. Heirs had gone on growing in inherited shards. |
| mimalloc without its pages of 4 MiB | It still aborted. |
| `MIMALLOC_ARENA_RESERVE=0` | It still aborted. |
| `MIMALLOC_ARENA_EAGER_COMMIT=0`, alone and with `MIMALLOC_PAGE_COMMIT_ON_DEMAND=1` | One run of each passed, with mappings of 463 and 494 MiB. So did one run with the defaults. |

**What is left to try.** Set aside more than 256 MiB under `ulimit -d`, which lowers what small nodes may hold. Let the gateway's room shrink with the heap too.
