# What was admitted about memory and load

| Admitted | What was done |
|---|---|
| Several creators within their quotas exhaust a node, and it dies again at each restart | Shards have [a budget](bugs/52-memory-outside-quotas.md). So has [data in transit](bugs/150-data-in-transit-has-no-budget.md) |
| Old code that handlers pin is outside the quota | It is charged to the sleepers. With a deploy and a sleeper in a loop, the owner levelled off at about 340 MB and the disks at 745 MB |
| Runaway timers cannot be deleted, and sleepers outlive their object | Fixed as bugs 57 and 58 |
| Listing scans a shard | It still does, in slices. With 500,000 objects and eight listers, a page took 343 ms at the median, and other requests to that node at most 36 ms |
| With no fault, one creator's large changes get another refused | A full log refused everyone. Now each creator may have 64 requests waiting for it. `one_creators_large_changes_get_no_other_refused` shows it. Those requests time out, where they were refused, if the log is stuck |
| A greedy creator takes half of another shard's time | It stands. A node's busy shards take equal turns, so a shard beside one other busy one gets half of the core, whoever keeps that busy. It was read in the code, and not measured |
