# Three mixes

**Problem.** The standard mix's scripts hold only numbers and booleans. Prototypes that cut its cost by two fifths gained 3% on other scripts ([the study](cost-and-floor.md)).
So a figure from that mix alone says little about a studio's world.

| Option | Why, or why not |
|---|---|
| Make the standard mix richer | Every earlier figure would stop comparing |
| One more mix | Work would be tuned to two mixes, with no way to tell |
| **One more to tune on, and one held out** | Chosen |

`town` is for tuning. It has text, nested tables, stores, modules, emits, `pcall`, timers that fire, and popular regions that drift. On 7cc21189 an event of it costs about 42 µs at 80,000 a second.
`arena` is for final figures only. Its author had seen neither `town` nor the runtime's code. Ten mistakes were planted in its scripts, and each gave wrong answers. None was planted in `town`.

Neither has a client that follows its emits, and neither would notice a timer that never fires. The simulator and the history check judge those.

The driver of 7cc21189 cannot deploy modules. To measure that release on these mixes, apply 22850e04's change of `crates/bench` to it, which touches no server code.

## The engine's changes by themselves

On a busy host, `world` seemed to cost more with [the nursery and stubs](nursery-and-stubs.md). So 8c736308 took turns on a quiet machine with itself, less the engine's five commits.
The cells are answers a second for each core, on eight nodes and four machines.

| Load | Without | With | Ratio of medians |
|---|---|---|---|
| `world`, 200,000 a second | 58,227 / 62,836 / 56,309 | 62,601 / 57,732 / 59,631 | 1.02 |
| `town`, 80,000 | 29,724 / 26,241 / 27,657 | 28,092 / 28,159 / 29,495 | 1.02 |
| `key-check`, 400,000 | 184,842 / 205,479 / 183,453 | 229,271 / 178,590 / 213,560 | 1.16 |

There is no loss, and every pair of ranges overlaps. For a mix, the new C++ and unsafe code has so far bought nothing that three runs can show.

## Against the release

462d7ae7 took turns with 7cc21189 on an idle 32-core machine. [The page of older figures](runs/figures-to-02a30da1.md#one-machine) has the command.

| Load | 7cc21189, answers for each core | Its worst p99, ms | 462d7ae7 over it, in each pair | Goal |
|---|---|---|---|---|
| `world` | 52,312 / 53,690 / 47,252 | 36 / 36 / 38 | 0.99 / 1.13 / 1.32 | 2 |
| `market` | 24,642 / 23,284 / 21,345 | 46 / 45 / 47 | 0.99 / 1.09 / 1.21 | 2 |
| `arena` | 19,435 / 18,891 / 20,545 | 48 / **53** / 44 | 1.09 / 1.20 / 1.20 | 1.8 |
| `key-check` | 127,711 / 154,439 / 161,657 | 17 / 17 / 17 | 1.42 / 1.23 / 1.10 | 2 |

**The held-out mix found a regression.** Its stream `hit` now has a p99 of 182 to 510 ms, so no run of `arena` counts. That handler reads two avatars, calls one, and may then change a list through a module.
It probably goes one at a time under the gate, at a busy referee. That was not traced.

b339762e, with [a beat of up to 5 ms](beat-by-the-waits.md), had ratios of medians of 1.13 for `world`, 1.10 for `market` and 1.18 for `town`. But a purchase's median was 33 ms against 26, and that beat was given up.

### With goods, offers, stays and messages

391c5ba4 took turns with 7cc21189 in the same way, for 6 core-hours. `arena` had by then been read, to [mend that regression](followers.md), so it is no longer wholly held out.

| Load | 7cc21189, answers for each core | Its worst p99, ms | 391c5ba4 over it, in each pair | Goal |
|---|---|---|---|---|
| `world` | 53,591 / 53,799 / 49,737 | 36 / 35 / 38 | 1.24 / 1.18 / 1.23 | 2 |
| `world` on four nodes | 62,664 / 62,050 / 59,282 | **63** / **108** / **141** | 1.28 / 1.38 / 1.19, or 1.50 / 1.60 / 1.41 over the row above | 3 |
| `market` | 23,686 / 23,458 / 22,772 | 44 / 45 / 48 | 1.11 / 1.16 / 1.11 | 2 |
| `arena` | 22,080 / 20,370 / 20,286 | 45 / 47 / 45 | 0.96 / 1.12 / 1.09 | 1.8 |
| `key-check` | 167,009 / 157,695 / 155,798 | 16 / 17 / 17 | 1.23 / 1.28 / 1.14 | 2 |

Do the new capabilities cost the mix anything? 8e678386 took turns with ffeeafc5, which has none of them, in two comparisons of 5 and 4 core-hours.

| Pair | `world`, new over old | `forge` at 20,000 a second and 40 ms: errors; p99, ms | Its CPU over `hot-stall`'s |
|---|---|---|---|
| 1 | 1.12 | None; 204 | 1.55 |
| 2 and 3, while the host withheld 130 to 330 s of CPU from each run | 0.79, with 29% errors; 1.02 | 29%; 5.6% | |
| 4 | 0.94 | None; **266** | 1.55 |
| 5 | 1.07 | None; 185 | 1.51 |
| 6 | 0.96 | None; 242 | 1.56 |

So the mix is level, within this host's drift of 7%. What [the request's path](counting-a-request.md) saved does not show either. These runs gave 54,000 to 58,000 for each core, against the 61,000 to 67,000 of the comparison above.
