# Budgets of instructions

Between 5fe159e7 and b9587499 a request of `world` gained 1,448 instructions, or 5.6%, and the mix lost up to 9% of its answers for each core. The new hot lines came from 59 of 300 commits,
and none added more than 71 instructions. Timed runs drift by far more than that, so no one could have seen any of them.

| Place | Instructions |
|---|---|
| The engine: making and retiring a handler | 490 |
| The end of a turn: timers' serials, logged turns and gets, and checks | 420 |
| A larger handler, and its boxed client | 230 |
| The inbox and admission | 170 |

So the tests now [count](counting-a-request.md) four workloads, and fail when one is 1% over its recorded budget. A budget does not follow small rises, so those add up until one of them fails the test.

## Whether a count repeats

These are instructions for a request, in the `quick` build.

| Run | `world` | `town` | `market` | `city` |
|---|---|---|---|---|
| One build, on four cores of a busy machine | 26,930 | 41,947 | 52,501 | 211,152 |
| The same, each on one core, with the program and workloads at a longer path | 26,931 | 41,948 | 52,500 | 211,153 |
| The same, with the C library kept from using AVX2 | 27,715 | | 54,008 | |
| A later build, three times: the least | 26,947 | 41,964 | 52,501 | 211,564 |
| The most | 26,951 | 41,966 | 52,502 | 211,572 |

Counts repeat within 0.02%. The checkout's path is in the program only once, as the name of a generated file.

The CPU's model does not matter, since valgrind shows a program its own: on an AMD EPYC, the C library found an Intel Haswell with that model's caches. Only one real model was at hand to try.
A CPU without AVX2 would count 3% more, in other copying routines. So the budgets name the architecture beside the compilers and the C library, and any other machine skips the test.

## The options

| Option | Result |
|---|---|
| Timed runs | They drift by 10% on a shared host. |
| The `release` build | It is what users run, but its link takes 13 minutes. |
| Counting misses of the caches too | The four took 79 to 147 s, where without them they take 30 to 80 s of CPU. Misses have no budget, so they are left out. |
| **Instructions in the `quick` build** | The four take 93 s side by side. |

A count leaves out switches, the kernel, snapshots and the time lost to misses. Those still need timed runs.

## The counts after the first rebuilds

These have the handler's one state, rounds, wider sales, short records, the store of code and changed fields. Each of those has its own gain on its page.

| Workload | Before | After | Aim |
|---|---|---|---|
| `world` | 22,676 | 20,588 | 17,500 |
| `town` | 30,895 | 29,323 | 32,000 |
| `market` | 46,006 | 40,012 | 34,000 |
| `city` | 200,188 | 168,508 | |

The aims were set against earlier counts of 0.3.0, in which `town` took 54,000. Its count here was already under its aim, so that shows nothing about its answers for each core.
