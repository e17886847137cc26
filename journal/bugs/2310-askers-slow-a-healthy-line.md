# Bug 2310: handlers that needed a failed shard got healthy events refused, or kept them back

**Fixed.** The history check found both, with a shard that stayed down for a minute.

**The refusals.** Events got "too many events wait their turn". A line measures its pace from one turn to the next, and starts anew when it is empty. Handlers that kept asking the failed shard never left it empty, so idle time counted as a slow turn. They no longer count.
The first fix left out waiting writes too. A retest found that each newcomer then made a stuck line [seem to move](2406-calls-time-out-in-a-surge.md), which put off those writes' timeouts. The last of `stories/outages.rs` shows that.

**The waits.** A reader that had once stood behind its client's question went on keeping that client's order, also while it waited 2 s for its object's letters to the failed shard. It now lets later requests pass, as its read would.

**Tests.** `outages-spare-a-clients-requests.test.luau`. The fix costs nothing.
