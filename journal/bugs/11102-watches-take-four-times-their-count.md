# Bug 11102: watches within their quota crashed the cluster

**Fixed.** Release 0.4.0 has it. A tester found it on real processes, as `limits-8/watches-within-quota-crash-the-cluster`.

**How it showed.** Objects watched 64 different ids each. Nodes aborted at about 70% of their bound for data, and again after a restart.

**Cause.** A watch or listen counted 512 bytes. With a target of its own it takes about 2 KB, for its group, its replica and the subscription at the source. Other bounds were for each shard, and were never summed.

**Fix.** Each creator's target counts 1.5 KiB more, also towards splits. All shards' buffers share one room, and the node's budget follows its allocator's count. See [one budget](../one-budget.md).

**Test.** `each_watched_object_counts_beside_its_watch`, `each_kind_of_data_counts_for_about_what_it_takes`, and `harness fill`.

**Cost.** A node holds a quarter as many watches of different objects as it claimed to.
