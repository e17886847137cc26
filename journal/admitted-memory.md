# What was admitted about memory and load

| Admitted | What was done |
|---|---|
| Several creators within their quotas exhaust a node, and it dies again at each restart | Shards have [a budget](bug-52-memory-outside-quotas.md). Data in transit [has none](bug-150-data-in-transit-has-no-budget.md) |
| Old code that handlers pin is outside the quota | It is charged to the sleepers. With a deploy and a sleeper in a loop, the owner levelled off at about 340 MB and the disks at 745 MB |
| Runaway timers cannot be deleted, and sleepers outlive their object | Fixed as bugs 57 and 58 |
| Listing scans a shard | It still does, in slices. With 500,000 objects and eight listers, a page took 343 ms at the median, and other requests to that node at most 36 ms |
| With no fault, one creator's large changes get another refused, and a greedy creator takes half of another shard's time | Not tried. They stand |
