# Bug 1019: a bar that timed out can later take a shard's third copy

**Open.** A tester of the fix of [bug 1005](1005-bars-take-a-third-copy.md) showed it on real processes.

A node is cut off in the middle of a bar, answers `timeout`, and keeps the bar. Its claim lapses on the others after 20 s, and two more of the shard's disks are barred there. Once the cut heals, the first bar spreads, and the shard has one copy.

**Cause.** A claim has a lifetime, and the bar that it stands for has none.

No fix has been tried, and no test shows it yet.
