# Bug 6400: one pause stopped a world of many watches

**How it showed.** Four nodes had 50,000 idle watches each, all of different objects. One node was paused for a second. From then on writes to the healthy nodes timed out, also after a restart of all. A bulk load of so many watches could stop the cluster with no pause.

**Cause.** Each watched object had its own check, outside the queues. When a watermark was late, each was fetched, over 300,000 a second in all, which kept the watermarks late. Listens asked again for every unanswered topic each 250 ms, and pins and scripts' lookups did much the same.

**Fix.** Freshness is judged for each source and bound, a late source is asked for one watermark, and subscriptions, listens and lookups go a window at a time. [The design](../many-watches.md) has the figures.

**Tests.** The simulator's `gallery` checker, and the stories in `many_watches.rs`.

**Cost.** A watch whose stream is stuck is no longer kept alive by fetches, so it gets `stale`.
