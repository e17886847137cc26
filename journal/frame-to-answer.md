# A request's path through its owner

## The problem

A profile of 7cc21189 gave sessions, admission, the queue and prefetching 3.5 of the standard mix's 23 µs, and much of the allocator's 1.6. The floor for a whole event is 1.5.
A prototype that ran plain requests in a loop of their own, with no resends, shares or preemption, took the mix to 0.92 and a key check to 0.66. So the aim was to make the one real path lean.

Call stacks of `key-check` showed where the time went. Most of it was paid for each batch and not each request, since a batch holds only a few requests, and every step begins with cold caches.
Each batch allocated a vector for its requests and another for its answers, and stalled on its own chain of cache misses to find its objects.

## What changed

| Change | Where |
|---|---|
| All of a step's requests are decoded into one array, and their objects are looked up together | `node/arrivals.rs` |
| A session finds its earlier requests to an object by hash chains inside its own array. It had a map entry for each, to insert and later remove. | `callers/unheard.rs` |
| Answers are held apart from the larger outputs, and leave through a buffer that is used again | `books/outputs.rs`, `callers/answers.rs` |
| A request is tested where it lies. It used to be moved in and out of an `Option` for each test. | `front/requests.rs`, `front/serving.rs` |
| `tick` and `deadline` come from one table of chores, and a chore runs only when it is due | `chores.rs` |
| Parked work has one map with a typed key, and one sweep. It had three collections, keyed by names with spaces and suffixes. | `schedule/lines.rs`, `front/parking.rs` |

## What each gained

Eight nodes on four machines shared eight cores with their driver, while the host's other cores were compiling. The figures are answers a second for each server core, in thousands, from alternating runs.

| Change | Workload | Before | After |
|---|---|---|---|
| Buffers, chains and fewer moves | `key-check`, 300,000 a second | 144, 145, 140 | 144, 161, 180 |
| The same | `world`, 200,000 a second | 47, 48, 49 | 56, 61, 44 |
| One array for a step | `key-check` | 176, 173, 156 | 177, 234, 139 |

The noise is larger than the gains. Shares of one profile each are steadier, and these are of `key-check`:

| Percent of server CPU | This path's own code | Prefetching | `memmove` | Allocator | Sum |
|---|---|---|---|---|---|
| At first, with the table of chores | 13.0 | 6.7 | 5.4 | 3.6 | 28.7 |
| Buffers, chains and fewer moves | 12.2 | 5.9 | 4.1 | 1.8 | 24.1 |
| The same, on a later main | 12.4 | 6.6 | 3.9 | 2.0 | 24.8 |
| One array for a step | 12.8 | 4.0 | 3.8 | 1.7 | 22.3 |

So the two gained about 6% and 3%, which is far from the twofold aim. What is left is flat: in the second row's build, no function of this path took 2%.

With all of `world`'s regions made one, 200,000 objects and four nodes, one run answered 170,000 of 300,000 requests a second. Beside `hostile`'s scripts, the doors' p99 was 44 ms, against 39 at 55f7dd3a, in one run each and with no errors.

## What gained nothing, or was not built

| Idea | Finding |
|---|---|
| Chores only when due | The 19 calls were thought to be a large part of a step. They took 0.41%, and the table's tests take 0.35%. It stays because `deadline` can no longer disagree with `tick`. |
| One heap of alarms that every room pushes to | Not built. It could save those 0.35%, but each place that makes something due would have to remember it, and one that forgot would hang a handler. |
| Encoding an outcome once, for the log, resends and the client | Not built. An outcome shares its large values with the object, so 500 reads of 60 KB hold one copy until they leave. Encoded at once they would hold 30 MB. All of a node's encoding is only 0.58 µs of the mix. |
| Running requests where they lie in the array | Not built. Creators take turns, so a request must be able to outlive its step. Its move into the queue takes 0.4%. |
| One admission controller | The checks now stand behind one call, in `schedule/queue/room.rs`. The throttle and each line's pressure are still two mechanisms, and lateness still has two gauges. |
| One account for all that a creator uses | Time and traffic share one, which mended [bug 355](bugs/355-large-values-take-the-cores.md). Memory is still counted apart. |
