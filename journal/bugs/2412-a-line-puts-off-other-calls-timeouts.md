# Bug 2412: one object's line puts off the timeouts of calls to its neighbours

**Found by** a tester of the fix of [bug 2406](2406-calls-time-out-in-a-surge.md), which made it.

**How it shows.** A creator's call waits in a moving line. Its later call from the same shard, to another object of that shard, does not time out until the first has had its turn. That needs a paid handler or a callee, no `pcall`, and a `timeout_ms` over 1,000.

**Cause.** The word names only a channel's oldest queued letter, and counts for all later ones. That is how it covers the letters that were deferred or not yet sent.

**The fix.** The word names each letter whose own line has moved, and those that have not reached their objects yet. [Bug 2413](2413-calls-time-out-in-some-lines.md) has the rule.

**Tests.** `a_call_times_out_on_time_though_an_earlier_one_waits_in_another_objects_line` in `stories/paid.rs`.

**Cost.** About six bytes for each waiting letter, up to four times a second.
