# Inventories of thousands of kinds

**Problem.** An object held 512 kinds and took gifts up to 256, which a collector passes. Raising the two numbers was not
enough. Each item of a trade scanned the whole inventory, so a transfer of 5,000 kinds between two large inventories held a node for
seconds, lost it its shards, and timed out. It now takes about 40 ms over HTTP.

`cargo run -p lanternfall-sim --example inventory` times a purchase on five simulated nodes in one thread. These are medians of
three runs, of a development build on a busy machine, so only their ratios mean much.

| The buyer's kinds | A scan for each item, and a copy by fields (cb8548a) | One ordered pass, and a copy in bulk (chosen) |
|---|---|---|
| 1 | 65 µs | 57 µs |
| 20 | 61 µs | 54 µs |
| 5,000, with names of 8 bytes | 229 µs | 149 µs |
| 5,000, with names of 64 bytes | 273 µs | 187 µs |

A tree or an index would remove the rest of the gap. It was not built, since it changes what snapshots, the log and replicas hold.
So a purchase stays linear in the inventory, a mint logs all of it, and each update of a replica carries all of it.

| Bound | Decision |
|---|---|
| 6,000 kinds | The longest names and counts take 450,000 bytes. With a state of 64 KiB that still fits a request's 512 KiB. |
| 5,120 by gift | Leaves room for coins beside 5,000 gifts, and for 880 purchases. |
| 512 in an offer or a script's trade | Unchanged, because handlers keep and claim those. |
| A creator's share | Inventories were not counted, and would now have let one creator take 100 GB of a shard. Only bytes past 256 count, so a small trade changes no size. Gifts stop at half the share, or a rival could fill it. |
| Holds and history | Both were bounded by number. A large one now counts as several. |
