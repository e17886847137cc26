# Flat rows

## The problem

Each further object took about 270 bytes, and the goal was 150. The ledger took 4 of a purchase's 47 µs, and snapshots 2.

A table was 64 hash tables whose buckets held whole rows of 96 bytes. Between 44 and 87% of the buckets were in use, depending on where a shard's size fell between two powers of two.
Each unsaved entry also kept a hash map of the objects that it had changed, as they were before.

## What was built

| Change | Why |
|---|---|
| Rows lie side by side in pages of 4 KiB, behind an index of 8 bytes a slot | An object takes 107 to 112 bytes of table, where it took 111 to 222. A write after a snapshot copies one page, so the overlays and their credit are gone. |
| Old rows go on one queue, and an object's revision leads to its own | Nothing is hashed for them, and nearly none is ever read. |
| An object's first timer lies in its row | Putting a timer off reads no other block. |
| A target's watchers run in the order in which they came, and their rows are prefetched | Each run began with several cache misses. |

## What it gained

Two clusters ran [side by side](allocator.md#how-it-was-measured), twice. The new build also had that day's other fixes. The four changes were not timed alone, since together they are barely above the noise.

| Work | µs, new / 55f7dd3a | MB, new / 55f7dd3a |
|---|---|---|
| The mix, on 500,000 objects | 19.09 / 19.18, 18.17 / 18.34 | 415 / 492, 424 / 487 |
| Purchases | 50.42 / 50.96, 41.41 / 42.42 | 295 / 311, 293 / 299 |
| `concert`, with 25,000 lights | 99.1 / 101.6, 97.4 / 103.3 | The same |

With a million objects on eight nodes, memory fell from 1,087 and 1,090 MB to 948 and 945. That size is the old table's worst. The next sizes, on four nodes at rest, include its better ones.
There is one run of each, and the new build has the allocator's stacks too.

| Objects | 400,000 | 800,000 | 1,200,000 | 1,600,000 |
|---|---|---|---|---|
| MB, new | 355 | 445 | 516 | 584 |
| MB, 55f7dd3a | 339 | 422 | 560 | 588 |

**The goals were missed.** A further object takes about 190 bytes over that range, and 170 at its end. By arithmetic its row, slot and values take about 150, and the rest was not traced. The concert gained 2 to 6%, and not a half.

## Wrong guesses

- **That the entries' maps were dear.** A prototype without them had saved 3% of the mix and 11% of a purchase. Keeping the old rows on a queue saved 1 to 2% at most.
- **That fewer dependent loads would show.** Lookups were already prefetched in batches. What is left of them stalls at the prefetch instructions, probably on page walks.
- **That a reference count is cheap to read.** A first version asked a page's count before each write, and `get_mut` stayed high in the profile. Each page now has a flag beside its pointer. That was not timed alone.

## What was not built

| Idea | Why not |
|---|---|
| No old rows at all: a view waits until its object is saved | A bounded read of a neighbour, and every first view, would wait for a commit, and time out while the log is stuck. |
| A row with room for a larger state | Views share a state by its reference count, and would have to copy it. Most of the mix's objects already fit in 22 bytes. |
| Updates that carry only the state | Decoding and freeing the rest is under 1% of the mix, and a subscriber would need the right earlier view. |
| Not logging a timer that is put off | A prototype saved 2%, and the timer would fire early after a failover. |
| Checking a snapshot without building its ledger | The thread that writes snapshots takes 2% of the mix, and over half of that is the kernel's. |

In the concert, tables and watches are now about 15% of the CPU. The rest is the cost of any handler.
