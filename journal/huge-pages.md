# Huge pages, collapsed beside the core

A busy node has a thread that moves its settled memory into huge pages (`server`: `huge_pages.rs`), since [taking them at faults stalled nodes](takeover-stall.md).
Its gain had never been measured by itself. It was to go if that was under 3%.

Two clusters of four nodes ran side by side on the same four cores, with their drivers, from one `quick` build. One did not start the thread.
Each had a million objects. The host was overloaded, so only the ratios count, and there is one pair for each row.

| Workload and rate | Measured | µs of CPU with the thread | Without | Gain | MiB with | Without |
|---|---|---|---|---|---|---|
| `world`, 50,000, which overloaded both | The first 45 s | 19.8 | 19.2 | −3.1% | 668 | 636 |
| `market`, 22,000 | The first 45 s | 39.7 | 40.2 | 1.4% | 586 | 515 |
| `world`, 35,000 | 30 s, after a minute | 25.2 | 26.2 | **3.7%** | 682 | 598 |
| `market`, 20,000 | 30 s, after a minute | 43.3 | 45.2 | **4.2%** | 599 | 530 |

**The thread stays.** Once memory has settled it saves about 4% of the CPU, for 13 to 14% more memory. In a node's first half minute it takes 2 to 3% itself, by `perf`, so a short benchmark shows no gain.
The margin is thin, and a quiet host could reverse it.

On a quiet host it [held](cost-of-a-beat.md#what-was-measured-again): 5.8% in `world`, 4.3% in `town` and 2.1% in `market`.
