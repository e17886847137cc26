# The baseline

The tag `baseline` is commit `19d7646`, the first that ran the main job end to end. Later versions are timed against it
with `scripts/measure`, which it already has.

These are its first figures, from a 32-core AMD EPYC virtual machine that ran 16 nodes and the driver and nothing else.
Each is one 4 s run on a fresh cluster. Every run had no wrong answer and conserved its items. The p99 is the worst stream's.

```sh
scripts/measure world --nodes 16 --rate 252000 --seconds 4 --threads 4
```

| Workload | Highest rate tried that held the limits | For each server core | p50 / p99, ms | The next rate tried |
|---|---|---|---|---|
| `world`, a million objects | 252,000 | 33,350 | 9.3 / 40 | 318,000: p99 57 ms. 159,000 also broke it, at 84 ms |
| `market` | 158,000 | 16,169 | 27 / 39 | 200,000: p99 192 ms |
| `key-check` | 1,588,000 | 225,320 | 6.2 / 11 | None |
| `cold` | 640,000 | 68,456 | 10 / 15 | None |
| `hot-stall`, 40 ms between nodes | 40,000 | 11,499 | 151 / 169 | 64,000: 7.8% errors |
| `concert` | 1.5 million handlers | 230,000 handlers | p99 20 from a move to a light's emit | |

Across the rates, the standard mix cost about 3 cores plus 18 µs an event, a purchase 3.3 cores plus 40 µs, and a key check
1 core plus 3.8 µs. So work done for each event, not for each packet or sync, was most of the cost. A profile on a busier machine
put 20% of a node's time in Luau and the engine (mostly allocation), 18% in lookups in the object tables (cache misses), 18% in
the kernel and the disk threads, and 1% in Raft.

The baseline has one known wrong answer. After a failover, a request whose outcome was never logged could run again after a
later one from the same client. None of these runs had a failover.
