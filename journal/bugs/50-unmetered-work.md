# Bug 50: unmetered work for one script hung most of a cluster

**How it showed.** Three scripts each held a core for far longer than a lease. Each was in the log, so the next owner hung too, also
after a restart.

| Script | Cause | Fix |
|---|---|---|
| `store:top` with an old table of 2^60 paths | The walk that freezes an old table trusted that it had just been encoded | The walk is metered, has no recursion, and passes a table twice at most |
| `math.max` on 7,000 references to a long list, under the trace | The trace paid only after a step | Each of its loops pays as it goes, and [the trace is given up](32-trace-meets-limits.md) at its budget |
| Top-level code that prints tables with much empty room | A node's load read no clock, and the count missed empty places | Scans pay for places. A load has 50 ms by the clock. A failed one is charged to its creator, and not repeated for 100 times as long as it took |

Reading every loop and callback in `script` found more of the kind, all fixed with these:

- The trace followed `pcall(pcall, pcall, ...)` by recursion, and searched all arguments at each level.
- `table.move` and the search for a lost path judged thousands of paths with no check.
- `next`, `for`, `table.clear`, and the options and lists of `world` calls scanned empty places for free.
- A page's entries each searched all earlier pages with no check, and settling many stores cost nothing.
- `store:top` dropped an edit to an old table in silence, where `get` and `page` raise `conflict`. Handlers that a release began keep that.

The whitelist that came with bugs 19 to 25 had two more, which a second reading found. It looked into each handler's constants with no bound on the sum, and
read the whole script again for each frame. It now has 6 ms in all, and looks at 64 frames. Past either, the handler only waits its turn.

The first idea was to encode the old table before freezing it. That leaves a table that cannot be encoded unfrozen, so a later edit
would look as if it counted.

**Tests.** `crates/script/tests/engine/host_work.rs` and `searches.rs`.

**Cost.** A scan costs half a unit for each place. A node that is over 16 times slower than the one that took a deploy can fail
a load that is near its limit, for up to 5 s at a time.

An independent review had 62b93f0 suspend handlers whose scans were close to a turn's limit. All finished after the upgrade. It tried no new way to hang a node.

For a while `top-level-code-hangs-nodes` passed only because none of its deploys was accepted. So 62b93f0 accepted that script, and the nodes were upgraded. Since
[bug 130](130-length-of-table-with-gaps.md) its tosses always fall the same way, so every load took the slow path. Each failed with `limit`, and all 24 doors answered, also after a restart.
