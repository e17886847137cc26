# Stubs of any size, and the order of a loop

A table of 1 KiB or more was decoded at every read, so one field of a 60 KB view cost 90 µs. Each loop over a map sorted its keys, and took 14 times as long as in stock Luau.
The floor for the first is a small view's cost, and for the second it is stock Luau's 2 to 3 µs for 200 keys.

## Stubs

| Option | Verdict |
|---|---|
| Copy the bytes into the VM, as a small stub does | Not built. The copy alone takes about 2 µs at 60 KB. |
| The handler keeps the bytes alive | Not built. Memory's safety would rest on no stub outliving its handler. |
| **A userdata that shares the host's value, and has a destructor** | Chosen. The collector counts the shared bytes as its own, or dead stubs would hold 600 times their size. |

A large stub has a source of its own, so its length and its child's place need no room in the table. Filling it decodes one level. A replay may fill a stub that the first run only peeked at, which no script can tell, and the encoder still copies only bytes in the usual spelling.

Three more costs grew with the size:

- **The search for private fields** walked the whole state at each read by another creator. The node now keeps the result for a few seconds, by the address of the bytes.
- **A wide map** can only be scanned from its start, which took 16 µs for 4,000 fields in a debug build. A search now leaves landmarks, at every sixteenth field that it passes.
- **The count of CPU** charged half a nanosecond for each byte of an answer, and so made the engine read its clock. A large answer now counts a sixteenth.

The first version let a map of colliding keys fill with no limit, which the tests of collisions found. One table's filling now has a stretch of its own.

`events large` times the engine alone. These are medians in nanoseconds, from a `quick` build on a busy host.

| One field of | Tiny | 4 KB | 60 KB | 4,000 fields |
|---|---|---|---|---|
| A view | 308 | 342 | 784 | 1,729, with a best batch of 1,087 |
| `self.state` | 246 | 261 | 248 | 562 |
| An entry of a large table in `self.state` | 348 | 695 | 1,379 | |

In a cluster, a warm read cost 5.9 µs more at 4 KB and 112 more at 60 KB in 0.3.0. It now cost 0.75 and 3 more, which is within those runs' noise.
A list is still filled when any element is read. A handler that waits after fetching a large table of its own state still decodes all of that table, in order to freeze it.

The tests of stubs, state, values, stores, replays and releases also passed with every table of 24 bytes or more counted as large.

## The order of a loop

| Option | Verdict |
|---|---|
| A mark in the table, which Luau clears when a key comes or goes | Not built. Every store would need a patch, and a removal is only a store of nil. |
| **Keep the keys of the last eight tables, and compare them with the nodes** | Chosen. The comparison is one pass, and cannot be wrong. The lists are dropped with the slice. |

Most handlers loop over a table once, so the sort matters too. It now sorts numbers, which hold the first bytes in which the keys differ, and compares whole keys only for ties.

| A loop over 200 keys | µs | As a multiple of stock Luau |
|---|---|---|
| 0.3.0 | 42 | 14 |
| The first in a slice | 7 to 10 | About 3.7, which **misses** the goal of 3 |
| Each later one | 4 to 5 | About 1.8 |

A later loop looks each key up, where stock Luau walks its nodes.
