# Fewer bytes for a purchase

## The problem

Counts of instructions hide what bytes cost. `perf` on four real nodes under `market`, at 35,000 a second on a busy host, gave these shares of their CPU:

| Work | Share |
|---|---|
| `memmove`, mostly of frames on their way through the grid | 13% |
| Sending and receiving on sockets | 8% |
| Encoding, checking and writing snapshots | 6% |
| The kernel's workers that write the log | 6% |
| Reading each segment back | 3% |

The kernel had 31% in all. A purchase logged 198 bytes, and caused about 100 bytes of snapshots. Each of those bytes goes to three other members and four disks.

## Short records

A record now leaves out what its entry has already said (`ledger/shorthand.rs`). These are the bytes for one of `market`'s purchases.

| Record | Leaves out | Before | After |
|---|---|---|---|
| The buyer's hold | Its items, if the entry's last hold or trade had the same | 64 | 42 |
| The stall's trade | The same | 63 | 40 |
| The stall's state | Its id, after its trade | 29 | 12 |
| The commit of the hold | All but how far back the hold's number lies | 24 | 3 |
| All four | | 180 | 97 |

With its outcome and its share of headers, a purchase takes about 122 bytes, judged by the work of the log's checksums. Where each purchase in an entry has other goods, only the last two rows gain, and it takes about 167.
Side by side at 20,000 a second, a purchase took 49.6 µs with short records and 50.9 µs with long ones. The count fell by only 440 instructions, and the misses of data in 1 MiB from 208 to 189.

A replay must find a hold's object by its number. It builds that index from the open holds when it first needs it, and an owner has none.

**It has a cost.** Snapshots are paced by the log's bytes, so up to 1.6 times as many purchases now lie between two of them, and a takeover replays them. That was not timed.

## The history in snapshots

Under `market`, the history is 2.1 MB of a snapshot's 2.5. The plan was to append it to a file of its own, so that no snapshot would write it again.

**That would save nothing for purchases.** A node's log may grow to twice its snapshots, which is about 5 MB for each shard. The purchases in that much log make 3 MB of history with long records, and 5 MB with short ones.
The ring holds 2 MiB, so all of it is new in every snapshot. Only a shard that seldom trades writes the same rows twice.

| Option | Under `market` | Where few events are trades | Verdict |
|---|---|---|---|
| A file of its own | Saves nothing | Saves most of the history's bytes | Not built. Each member would have to say which chunks it has, and recovery, copies and splits would need a second kind of file. |
| No history in snapshots, as a bound | 31.1 against 31.9 µs, and 50.8 against 52.4 | | Only a trial, since it loses the history |
| **Compress the history's chunks with zstd** | 2.5 MB become 0.73. Side by side, 44.2 against 45.0 µs, and 35.6 against 36.1 | The same share of the history | Chosen. A snapshot stays one file, so it travels with every copy and split as before. |

Compression alone would gain nothing either, since smaller snapshots would only come more often. So a compressed snapshot says how many bytes it has saved, and every member paces by its full size.
In memory the rows stay plain. A snapshot that a member makes from its files is compressed if the one before was. The copy of a ledger that a backup has cut never is.

The gain is small: 0.4 to 0.9 µs, or 1 to 2% of a purchase at these low rates. It stays because it also takes 70% off the snapshots' share of each link and disk, which no CPU figure shows.

## All of it together

With [the wider sales](wider-sales.md), and with the handler's rebuild between them, `scripts/count market` fell from 46,226 to 41,006.
On real nodes the gain was smaller than that, and than the sum of the pairs above. These pairs of `quick` builds shared four cores of a host with three runnable threads for each core.
None kept the limit on waits, so a quiet host must repeat them.

| Against | Rate | µs before | After | Ratio |
|---|---|---|---|---|
| 654feb56, before these changes | 22,000 | 39.9 | 39.7 | 0.99 |
| The same | 26,000 | 34.1 | 32.6 | 0.95 |
| 0.3.0 | 18,000 | 54.6 | 42.8 | 0.78 |

## What failed, or was set aside

| Idea | Why |
|---|---|
| Change both counts of an inventory in one pass | It was built, in the commit "Log a purchase's records in short forms", and saved 170 instructions for a second way to change an inventory. |
| Votes and commits that name only numbers | About 450 instructions and 50 bytes, by estimate. A vote that finds no sale needs its names, so it would take a further message. |
| Look for lost messages less often while none can be overdue | The walks over sales and holds take 0.6% of the CPU, and 2% in overload. Not built. |

## Testing

Fifty seeds took 845 snapshots with a history to compress. Every seed and story in the new format writes short records, and the simulator compares each owner's ledger with the one that its files make. A seeded test mixes long and short records with snapshots, as a finish does.

| Planted mistake | Found by | Seed |
|---|---|---|
| Two trades count as alike if their payments are | The owner's ledger is not the one that its log makes | 3 |
| A small compressed chunk is not expanded | The same | 3 |
