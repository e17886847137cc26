# Bug 1609: `top` counts reads of transfers as time in Luau

**Found by** a tester of the console.

**How it showed.** An idle avatar whose page was open led `top`, with 99% in Luau.

**Cause.** A read of transfers returns the flat `SCAN_COST` of 2 ms (`owner/front/requests.rs`), which `serving.rs` books as script time.

**The fix.** The queue is still charged that much. The sample gets a nanosecond for each byte of the shard's history, and none of it in Luau.

**Tests.** "reading an avatar's transfers is not time in Luau" in `crates/console/tests/honesty.test.js`.

**Cost.** None.
