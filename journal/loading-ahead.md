# Loading memory ahead

## The problem

Once a machine works to one beat, what is left of an event is plain work, spread thin. In profiles of four nodes no line of
ours took over 3%, and the top lines were all first touches of memory: a table's entry, a queued request, a paused handler, a block
from the allocator. Callgrind, with a cache of 1 MiB, counted 54,000 instructions and 400 misses for a purchase. At 100 ns each, the
misses are most of its time.

Tables were [already warmed](core-speed.md), by reading each batch's entries in one loop when it was admitted. That had three gaps.

- A read waits. The loop took 12% of a key check.
- By a request's turn, its entries had often left the cache. Looking its object up again took 2% of the mix.
- Nothing warmed holds, verdicts, views that were about to be sent, or handlers that resume.

## How it was measured

The machine was a busy 32-core AMD EPYC virtual machine. Two copies of one program, side by side on two cores, differed by up to 46%.
Clusters were worse, since a slower one batches better. But two copies that **share one core** meet the same weather, and their CPU times differed by 1.2% at most.
So each step ran beside its parent on one core, once, without link-time optimisation:

```sh
cargo build --release -p lanternfall-sim --example cost
MIMALLOC_ALLOW_THP=0 taskset -c 3 time target/release/examples/cost key-check 3000000 100000
```

The other arguments were `market 300000 20000`, `door 1200000 50000` and `move 1500000 100000`. The times include the client, the
simulator and the set-up, so a node's own gain is larger.

| Step | Commit | Key check | Purchase | Door | Move |
|---|---|---|---|---|---|
| Prefetch, and do not read. Warm holds, verdicts and views. Index a session's requests only once it changes something. Begin a frame at its usual size | 749d731 | -9% | -4% | -3% | -5% |
| Warm the next 32 works or handlers just before they run. Lend handlers one list of calls | 9a76cb7 | -6% | -6% | -10% | -2% |
| Warm a vote's trade and handler. Encode a snapshot's transfers as bytes, and not byte by byte | 0101425 | +1% | -3% | 0 | 0 |

The parts of a step were not timed alone. A table finds an entry's address by `find` with a test that reads nothing, so none of this
depends on the library's layout.

## What was not built

| Idea | Why not |
|---|---|
| Merge settled memory into huge pages on another thread | Huge pages from the start bound its gain. In clusters whose nodes shared cores with those of the same build without them, they changed the CPU by -5.6 to +2.9% over six runs, and added 24 to 35% to the memory. [Earlier](runs/cost-of-small-pages.md) they had saved 3 to 7% |
| jemalloc, whose freed blocks are reused while they are still in the cache | The allocator takes 5% of a node. With jemalloc preloaded, six such runs changed by -9.2 to +3.8%, which is noise. It did use 4 to 16% less memory, so it is the next thing to try if a node outgrows 200 MB |
| Warm the avatar's string in Luau's table | Two misses there are 7% of a key check and 3% of the mix. Finding the bucket ahead needs a copy of Luau's hash |
| Check a snapshot without building its ledger | It would save about 2% of the mix. But the check is worth having because it is the very code that a takeover runs |
| Keep an entry's earlier objects in a list, with an index on demand | The profile bounds the gain at about 1% |
| One record for each batch of trades | Dropping a trade's records altogether saved 10 to 13% in a prototype, and the stored form would change |
