# Bug 1017: a woken process is still a witness beside voters that never met its twin

**Open.** A tester of the fix of [bug 1002](1002-woken-twin-votes.md) showed three ways in on real processes. In each, a node stalls, its twin saves writes and ends, and the first process wakes.

- Among four, one voter was away meanwhile, and another starts on an old disk. The three elect an owner that lacks the writes.
- Among four, the voter that was away has been replaced, and the other two disks are barred. The two count as witnesses, so they consult no map, and rescue the shard that they remember. The woken process has the only old disk.
- Among five, during a move, the twin is content that the map's members have met it. The leaver has not, and elects with the woken process and one more.

**Cause.** The woken process keeps its proof until a peer that has met the twin tells it otherwise.

The rule for five would not help among four: it allows one voter to be unaware, or a restarted member could not serve while another is absent. No other fix has been tried.
Consulting the map before every rescue should close the second way, and counting the voters as well as the map's members the third.

**Tests.** Two in `crates/log/tests/log/outdated.rs` are marked as expected to fail, for the first two ways. The third has none.
