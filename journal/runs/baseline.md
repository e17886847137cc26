# The baseline

The baseline is commit `19d7646`, the first that ran the main job end to end. Later versions are timed against it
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

## 4810571 against the baseline

Commits `4810571` and `19d7646` took turns on a 32-core AMD EPYC virtual machine, three runs each. No run had a wrong answer
or a failover, and all conserved their items. Each row is
`scripts/measure WORKLOAD --nodes 16 --rate R`, for 4 to 10 s on a fresh cluster. Rates were chosen near the limits, not
searched for. The p99 is the worst stream's, and **bold** marks a run outside the limits. Ratios are of medians.

| Workload and rate | Answers/s for each server core | p99, ms | Server + driver cores | Baseline: for each core; p99 | Ratio | Goal |
|---|---|---|---|---|---|---|
| `world`, 360,000 | 40,933 / 40,474 / 41,843 | **161** / 44 / 46 | 8.8 + 3.3 | 38,741 / 40,027 / 39,776; **470 / 827 / 324** | 1.03 | 100,000 a core: missed |
| `world`, 250,000 | 35,620 / 35,103 / 37,878 | **68** / 37 / 35 | 7.0 + 2.4 | 34,315 / 34,774 / 34,442; **1,766 / 1.1% errors / 167** | 1.03 | |
| `market`, 140,000 | 14,883 / 15,426 / 17,211 | 39 / 35 / 31 | 9.1 + 1.3 | 16,165 / 15,855 / 15,845; **705 / 251 / 331** | 0.97 | Twice the peers: missed |
| `key-check`, 1,200,000 | 224,331 / 236,510 / 260,889 | 10 / 10 / 10 | 5.1 + 6.7 | 226,633 / 226,731 / 227,698; 14 / 14 / 15 | 1.04 | Twice the peer: missed |
| `cold`, 500,000 | 70,094 / 71,115 / 82,206 | 15 / 14 / 14 | 7.0 + 3.7 | 71,467 / 70,941 / 71,714; 24 / 27 / 21 | 1.00 | |
| `concert`, 1,000 | 1.5 million handlers a second, on 3.5 / 3.6 / 3.2 cores | 19 / 19 / 17 | 3.5 + 0.2 | 6.8 / 6.6 / 6.7 cores; 19 / 19 / 20 | 1.89 | Age under 100 ms: met |
| `hot-stall --rtt-ms 40`, 35,000 | 9,843 / 10,135 / 10,923 | 159 / 159 / 157 | 3.5 + 0.2 | 9,130 / 9,958 / 10,221; 170 / 162 / 157 | 1.02 | 50,000: met in two of three other runs |

Only the concert costs clearly less CPU than on the baseline. The gain is in latency: the baseline broke the limits in all
nine runs of `world` and `market`, and this commit in two. `world` has a million objects, and its replica hit rate is 97.4%;
`cold`'s is 0.4%. Its median is 10 ms. Its worst runs were those in which the host withheld most CPU, but one on a quiet host
reached 136 ms, for a cause that is not known.
