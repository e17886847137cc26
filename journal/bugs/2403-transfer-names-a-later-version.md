# Bug 2403: a transfer's answer named a later write's version

**Found by** a tester of the core, by reading.

**How it showed.** A transfer's answer was delayed by a failover, and its receiver was written meanwhile. `to_version` was that write's. A write with it as `if_version` would have passed over a change that its client had never seen.

**Cause.** A commit that came again was acknowledged with the receiver's present version.

**The fix.** The receiver's shard logs the version among its keys (`trading/applied.rs`), which needs no new format. The list of transfers could not serve, since its rows do not name their holds.

**Tests.** `stories/transfers_versions.rs`.

**Cost.** Two more small records for a transfer, and a sixty-fourth of a shard's budget. Handlers' trades pay nothing.

**Left.** Versions are kept for ten minutes, and for at least the last 2,000 transfers to a shard. Past that, the answer has the present version. After a restore there is [bug 2411](2411-restored-transfer-names-too-low-a-version.md).
