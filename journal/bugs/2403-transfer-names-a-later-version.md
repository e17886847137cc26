# Bug 2403: a transfer's answer named a later write's version

**Found by** a tester of the core, by reading.

**How it showed.** A transfer's answer was delayed by a failover, and its receiver was written meanwhile. `to_version` was that write's. A write with it as `if_version` would have passed over a change that its client had never seen.

**Cause.** A commit that came again was acknowledged with the receiver's present version.

**The fix.** The receiver's shard logs the version among its keys (`trading/applied.rs`), which needs no new format. The list of transfers could not serve, since its rows do not name their holds.

At first a version was kept for ten minutes, and for at least the last 2,000 transfers to a shard. A later answer was still wrong. Now the receiver's shard asks the coordinators every 200 ms which verdicts they are done with, and forgets only those versions.
A question that is lost is asked again, and a new owner finds the versions among its keys.

| Other ways | Why not |
|---|---|
| The coordinator says when it has saved the answer | If that message is lost, the version stays for good |
| One number for each pair of shards, as for handlers' verdicts | Transfers are not committed in the order of their holds, so a coordinator cannot promise that no lower one will come |

**Tests.** `stories/transfers_versions.rs`.

**Cost.** Two more small records for a transfer, and two messages in 200 ms for each pair of shards that has had transfers. Handlers' trades pay nothing.
Until `upgrade finish` the earlier bounds hold. After a restore there is [bug 2411](2411-restored-transfer-names-too-low-a-version.md).
