# The allocator

## The problem

The allocator took 6% of a node's CPU, in the mix and in purchases alike. Call graphs showed no caller above 0.5%, so there was no allocation worth removing by itself.
Over half was in mimalloc's `_mi_page_malloc_zero`, which does little but read the link inside a free block. We take that to be a cache miss.

## How it was measured

Runs in turn could not tell the options apart: one build cost 21.0 and then 23.4 µs an event. So two clusters ran **side by side** on the same eight cores, and met the same weather.
Each had four nodes, with `world --rate 100000 --objects 500000` or `market --rate 40000`, for six seconds. The builds had no link-time optimisation. Each cell has two runs, as µs against the neighbour's.

| Option | The mix | Purchases | Memory |
|---|---|---|---|
| jemalloc, preloaded | 20.98 / 20.64, 16.99 / 16.98 | 45.06 / 45.46, 46.43 / 46.54 | -7 to +3% |
| tcmalloc of gperftools, preloaded | 20.07 / 20.35, 20.29 / 20.49 | 39.06 / 40.42, 42.10 / 43.21 | +5 to +9% |
| mimalloc, which returns memory after a second | 19.35 / 19.38, 19.34 / 19.64 | | +3% |
| mimalloc with huge pages | 17.98 / 18.74, and a run whose neighbour stalled for a second | | +31% |
| **Stacks of freed blocks in front of mimalloc** | 16.42 / 16.83, and 20.72 / 21.70 in a run in which both had 8 to 9% of errors | 38.01 / 39.14, 41.94 / 43.96 | +1 to +8% |

## The choice

The stacks save 2.4 to 4.6%, where the best library saved 1 to 3.4%. They are our own unsafe code, so they are kept small: a thread has them only if it never ends, which is a node's core, and all else is mimalloc's.
An earlier prototype linked its freed blocks through their first words, and measured 4 to 5%. An array touches no block at all. The two were not compared side by side.

Huge pages stay off, for their memory and because [finding them can stall a node](takeover-stall.md). Most of `Table::warm` is spent at its prefetch instructions, which suggests that page walks are what they save.
snmalloc and mimalloc 2 were not tried.

## Memory after an overload

Four nodes of a dev build ran `bench workloads/market --objects 30000`, on two cores. They had 246 MiB resident after a calm run. After each of ten overloads of 6 s at 150,000 a second, they had
491, 514, 546, 541, 548, 559, 565, 561, 560 and 571, and still 571 five minutes later. So nearly all of it is a peak that is used again and never returned.
The last five runs added 23 MiB for 4.5 million requests, which does not rule out a small leak. No heap profile was taken.
