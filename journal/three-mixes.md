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
