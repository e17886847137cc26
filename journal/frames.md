# Frames and sensors

Positions were logged writes, and 100 avatars at 30 Hz over HTTP took 0.6 to 0.8 cores. The aim was 3 million positions a second for each core, or 333 ns each, with a sensor for every ten avatars.

## The design

- A frame's ids are one block and its points another. If the ids are those of the last frame, one comparison replaces 5,000 checks.
- A sweep compares one sum of hashes for each sensor, and looks at ids only if that has changed. The sum does not depend on the frame's order.
- Sweeps run in their creators' queues. A cap on sensors would not have bounded the work, since one sensor can hold the whole crowd.
- A report is a send from the object to itself, so order, retries, lists of failures and backups came with no new code.

## The index

Commit 534339c8 has the comparison, as `crates/model/examples/spatial_indexes.rs`. These are ns for each position, to index 5,000 and search for 500 sensors with about twenty inside.

| Crowd | Scan | Grid over the bounding box | kiddo 6.4 | rstar 0.14 |
|---|---|---|---|---|
| On hills | 481 | 43 | 144 | 625 |
| On a plane | 480 | 43 | 90 | 513 |
| One stands far away | 625 | 489 | 90 | 524 |
| In a tower | 494 | 73 | 123 | 420 |

So kiddo looked fast enough, and commit 1c3368ce used it. That was a wrong guess. On real nodes, with cold caches, it took about 180 ns of 556.
The index now is a grid whose cells are sized from a sample's usual gap and repeat across space. A far avatar then costs nothing.

## On real nodes

`cargo run --release -p lanternfall-bench --example positions -- cluster.json` sends 20 regions of 5,000 avatars at 30 Hz by the binary protocol. They walk at 1.5 m/s, which gives 10,000 sensors 38,000 reports a second.
Each report runs a handler that changes its state. The cluster was four nodes on four switches with synced logs, built without LTO, on eight cores of a host whose other cores were overloaded. All their CPU counts.
The rows compare only within a pair, since the host and the rest of the program changed between the pairs.

| Change | Before, in millions of positions a second for each core | After |
|---|---|---|
| Cells in place of kiddo, and differences by hash in place of sorted ids | 1.79, 1.85 | 2.64, 2.33, 2.37 |
| A report starts at once, and is logged as a waiting send only if it must wait | 2.68, 3.02 | 3.51, 3.12, 3.23 |

The first two changes were not timed apart. In the profile, searches fell from about 180 ns to 65, and differences from about 60 to 20.

| The last build, with | Millions for each core |
|---|---|
| No one moving | 6.15. On an earlier build the nodes wrote 16 KiB in that run. |
| The ids in another order in every frame | 2.64 |
| 1,000 regions of 100 | 2.53 |

`near` took 2.7 to 4.9 µs to find twenty of 5,000, with its Luau tables, and 5.1 in the run with small regions. With kiddo it took 3.6 to 7.0.
Before the last change, all four nodes on a single core took 3 million standing avatars' positions, but refused half of the walking ones'. That was not tried again.

## On cores of their own, and over HTTP

The same load ran later on eight cores that were kept for timing, still without LTO and on a busy host. With `http=1` each region posts its frames to any one node. The rows took turns.

| By | Millions of positions a second for each core | `near`, µs |
|---|---|---|
| The binary protocol | 2.53, 2.95, 3.05 | 5.3, 4.8, 5.1 |
| HTTP, at first | 1.20, 1.16, 1.13 | 4.2, 4.8, 5.1 |
| HTTP, now | 1.37, 1.35, 1.40 | 4.5, 4.9, 3.7 |

So this build missed each aim in two binary runs of three. A sixth of HTTP's cost was the search for whole numbers beyond 2^53, which went through every number a second time. It now looks at every sixteenth byte first.
The two HTTP rows are ten minutes of other commits apart. Most of what HTTP still adds is `serde_json` reading floats, and copies of the body. A parser just for positions was not tried.

With no one moving, five nodes wrote no byte to their disks while they took 7.5 million positions.

## Old frames that come again

A frame with a lower number is taken after a quiet second, so that a game server can restart. That let old positions back in, in two ways.

- A client resends unanswered frames to a new owner, which would report their visits twice. Each sensor now saves the number of its last report's frame, and ignores those up to it for a reign's first second.
- Over HTTP, events' keys were first made from the frame's, and the manual said to resend the frame. The history check then found visits that never happened. A frame now takes no key, and an event is settled alone.

## Checks

Planted mistakes failed these many of 40 seeds: a new owner that forgets who is inside, 21; half the true age, 14; no guard against resent frames, 4; a backlog of two frames, 1. The last two also fail a story each.
`near` waits for the same check of the clock as a replica's read, but no test hides a pause from it.
