# A nursery and stubs for the engine

## The problem

The engine and Luau took a fifth of the servers' CPU: 1.5 µs of a key check, and 9 of an event of `town`. Alone and hot, the same handlers took 0.45 and about 3.
A study had gained a fifth of a key check by filling tables in place, but only for numbers and booleans, and 3% on other scripts.

`perf` put one function first in both workloads: Luau's search for a string. In a key check, 92% of that was two loads, of a bucket and of the first string in it. The table was full of dead avatars' ids.
The rest was flat. In `town`, much of it decoded tables that no script read, and encoded them again to learn that they had not changed.

## Options

| For garbage | Result |
|---|---|
| Fill the same tables in place for each event | The pool of tables was already that, in effect. It does nothing for strings, closures or a script's own tables. |
| One arena for each handler | Not built. A handler that waits must keep its objects, and Luau's collector can sweep only its own pages. |
| Free all that a slice has made, trusting that modules are frozen | Not built. A hole in the freezing would become a use after free. |
| **The same, with Luau's barriers as the proof** | Any store of a young value into an old object leaves the whole slice to the collector. The pool is gone. |

| For tables that no one reads | Result |
|---|---|
| Prove from the bytecode which fields are used | Not built. It is one more search, and a computed key or a helper defeats it. |
| A metatable that decodes on demand | Not built. Every builtin, loop and fast call would have to see through it. |
| **A stub, which Luau's `hvalue` fills** | That macro is the VM's one way from a value to a table. An untouched stub is encoded by copying its bytes. |

Reading the VM found three holes in the first design. An upvalue closes with no barrier. A new frame's registers hold what lay on the stack before. And a client may spell 5 as a float,
so a copied stub could have differed from the same table encoded anew, and its replay from its first run. Only bytes in the usual spelling are copied.

## What each step gained

Instructions for each event, by `events CASE once` under callgrind. The mix is `events mix`: the scripts of `town` in random order, with the nearer caches emptied every 100 events.
It gives the time that the best tenth of batches beat, in two to four runs on a busy AMD EPYC machine, with no link-time optimisation.

| Step | Commit | Key check | Door | Ten reads | Talk | Water | Say | Loop of 100 | Caught error | Mix, µs |
|---|---|---|---|---|---|---|---|---|---|---|
| Before | | 4,440 | 10,084 | 54,437 | 35,072 | 32,955 | 56,916 | 47,485 | | 2.96 to 3.07 |
| 1. Nursery, stubs, and the VM's core as one unit | 47889cef | 4,378 | 10,027 | 58,936 | 26,705 | 28,234 | 58,843 | 44,440 | | |
| 2. Many small cuts | 695ffc27 | 4,254 | 8,991 | 56,120 | 26,287 | 25,396 | 53,929 | 17,147 | | 2.54 to 2.63 |
| 3. A table of young strings, and a byte for each old bucket | 77e8a43c | | | | | | | | | 2.54, 2.58 |
| 4. Names and values in three words | 104eb7c0 | 4,118 | 8,627 | 55,329 | 25,920 | 25,036 | 53,162 | 17,132 | 30,856 | 2.29, 2.29 |
| 5. Errors with no exception, and more notes held | 8a1d3e94 | 4,118 | 8,624 | 55,577 | 26,007 | 25,106 | 53,512 | 17,126 | 3,191 | |

Step 2 gave stores hash tables in place of trees, let a loop over a list skip its iterator, called the state's metamethods by Luau's short way, and told the sentry once in place of twice. The parts of steps 1 and 2 were not timed apart.

Step 4 came from reading instructions in a profile. The compiler moved an enum with a one-byte tag in pieces that straddled words, and the next load stalled.
The price is 100 lines with `unsafe`, and 8 more bytes in some enums that hold a name.

## In a cluster

One tree with and without the five steps, in turn, under `perf`. Other work kept the machine's remaining cores full, and equal runs differed by a third. So the engine's share says more than the totals do.

| Workload | The engine's share, % | The engine, µs | All the servers, µs |
|---|---|---|---|
| `key-check`, 400,000 a second, 8 nodes | 25.6, 26.9 → 18.9, 18.0 | 1.48, 1.44 → 0.76, 0.85 | 5.8, 5.4 → 4.0, 4.7 |
| `town`, 80,000 | 21.1, 22.5 → 20.5, 19.4 | 10.4, 9.7 → 5.9, 7.5 | 49.5, 43.3 → 28.6, 38.7 |
| `world`, 200,000 | 18.4, 19.2 → 14.2, 14.7 | 3.6, 3.1 → 3.0, 2.8 | 19.4, 16.3 → 21.1, 18.9 |
| `many-scripts`, 30,000, 5 nodes | 16.2 → 16.8 | 8.9 → 9.8 | 54.7 → 58.5 |

By shares, that is a tenth of a key check, and 1 to 5% of a mix, apart from what step 4 saves outside the engine. The goals of 2 and 1.8 times are missed, and an engine that cost nothing would give 1.3.
Both totals of `world` are worse. That was noise: [a quiet machine](three-mixes.md#the-engines-changes-by-themselves) shows no loss.

## Wrong guesses, and costs

- The nursery alone was expected to end the misses in the table of strings. But handlers that wait still leave strings, and with no other garbage nothing collected those. Steps 1 and 2 took the engine's part of `town` only from 7.3 µs to 6.9, on four nodes.
  Step 3 avoids the search, and since step 5 each slice brings the next collection a little nearer.
- A table from Luau's allocator takes more instructions than one from the pool did. So flat views, as in ten reads, gained nothing.
- `many-scripts` gained nothing, and may have lost a tenth. Its handlers sleep, so they keep their objects. `events crowd` with 20,000 scripts has a heap of 308 MB, from 292.
- Filling a stub first counted against a builtin's 6 ms, so a sort of 1,000 wide views failed where 4,000 had passed. Now it counts only against the turn, with its share of what the clock adds.
  The price is that a builtin which fills stubs can hold its core for a turn's 50 ms.
- Pooled tables had not counted as CPU. A key check is now counted as 478 units, from 360, and a read as 1,621, from 998.

## What is left

No function takes over 2.5% of a node. An event costs the engine two to three times as much there as alone, probably because each beat begins with cold caches.
A handler that trades still encodes its open tables three times: before the trade, at the pause and at the end.
