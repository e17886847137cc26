# The last percents of an event

## The problem

By `scripts/count`, `world` took 21,340 instructions against a goal of 17,500, and `market` took 41,458 against 34,000. Both had just risen by over 3%, and no one had split that rise.
We looked for the 3%, and for 15% more. **The 3% is explained. The 15% was not found:** what was kept saves under 1% of the instructions.

## Where the rise came from

Both `220bc274` and `685fb724` were counted in the `quick` build. Each row is the change in some functions, with all that they call.

| Cause | `world` | `market` | Verdict |
|---|---|---|---|
| Loading sales, lanes, reservations and queues ahead | 124 | 588 | It stays, since it [saves time](cost-of-a-beat.md#what-each-change-gains) |
| Sales and reservations are in `Table`s, which can be loaded ahead | | About 160 | The same |
| Each view and each change of state looks for a thing's mark in its id | 173 | 101 | Mostly taken back, below |
| A script's calls note more for reaches | 154 | | It stays |
| Decoding clients' requests, which have more kinds | 129 | 126 | It stays. The compiler inlines less of the decoder. |
| The queue's loop, which now prices each piece of work | 27 | 215 | It stays |
| All else | 87 | 252 | |
| **All** | **694** | **1,442** | |

## What is left

A request misses a cache of 1 MiB 88 times for code and 117 times for data in `world`, and 63 and 194 times in `market`. `memcpy` has 23 and 69 of the misses of data. No other function has more than nine.

Four real nodes were then profiled on a busy Xeon, at 160,000 and 110,000 a second. These are shares of their CPU. The machine has no hardware counters, so a stall shows only as samples.

| Where the samples fell | `world` | `market` | What could remove it |
|---|---|---|---|
| Prefetches that wait for the ones before them | 3.6% | 2.5% | Nothing. They replace longer waits. |
| All locked instructions, such as counts of references | 1.7% | 1.6% | Counts that are not atomic. Snapshots share values with another thread, so that was not built. |
| Searches of a table's index that were not loaded ahead | 1.5% | 1.1% | More prefetches, each for under 0.5% |
| Reading closed segments back | 0.6 to 1.1% | 0.5 to 2.5% | See below |
| Any other single line of ours | 0.6% at most | 0.9% at most | |

One part of `market`'s count is not paid by a full world. With only 10,000 objects, one purchase in 50 meets the same buyer's last purchase at the same stall, and gets a handler.
While a stall has a handler, all its sales take the general path. That was 30% of the count's purchases, and about 950 instructions. The profile with a million objects does not show that path.

## What each change gains

| Change | Instructions in `world` | In `market` | Verdict |
|---|---|---|---|
| Look for a thing's mark eight bytes at a time | −123 | −56 | Kept |
| Find the owner of a trade's message once, and not four times | | −207 | Kept |
| `Table::get_mut` works out its row's page once | | −123 | Kept |
| Extend the queue of changes in one call (`displaced.rs`) | +17 | +142 | Taken out |

The other two changes save no instructions of ours. Two clusters of four nodes ran side by side on eight cores of an EPYC, from one build with thin link-time optimisation, for 10 s.
`world` ran at 100,000 a second and `market` at 60,000. The cells are the gain in answers for each core, in four pairs.

| Change | `world` | `market` | Verdict |
|---|---|---|---|
| None, as a control | | −0.8, 0.9, −0.7, 0.7% | |
| Read a closed segment back with `sendfile` to `/dev/null` | 1.1, −1.8, −0.4, 2.0% | 2.3, 0.9, −0.8, −0.4% | Kept. The gain does not show here. By itself it reads 16 MiB in 1.0 ms of CPU, against 4.4. |
| The allocator loads up to 512 bytes of its next block ahead | 1.2, 1.3, 1.8, 0.7% | 1.7, 2.1, 1.8, 2.7% | Taken out |
| The same, with 64 bytes | 1.2, 0.6, 1.4, 1.8% | | Taken out |

The allocator's gain is real, but small. It went because rustc 1.95 crashes on it when it builds the `cost` example, in both forms that we wrote, although it built the program. We did not find the cause, and a compiler that crashes there could also be wrong there.
The commit "Load the allocator's next block ahead" has the code.

[Foresight and huge pages](cost-of-a-beat.md#what-was-measured-again) had already been measured on this path, and both stay.

## The sanitizers

The arena, the table of strings, Luau's patches, `SmallBytes`, the tables' pages and the prefetches were read again, and no fault was found in them.
Then `model` and `script` were built with AddressSanitizer for both Rust and C++, and with GCC's checks of undefined behaviour for the C++. [Testing](../docs/testing.md#the-engines-memory) has the command.
`poison.h` now tells that sanitizer which of Luau's blocks are free, and the arena then uses no block again at once.

| What ran | Result |
|---|---|
| All 67 tests of `model`, and all 275 of `script` | No fault of memory. One undefined shift, which is [bug 10200](bugs/10200-a-shift-by-two-to-the-31.md). |
| The whole program with the system's allocator, on seeds of the simulator, for 28 minutes of CPU | No report. It was stopped before its 60 seeds had ended. |

Leaks were not looked for. No mistake was planted to check this set-up, and no real cluster ran under it, so the ring of the log and the huge pages were not covered.
One test overflowed a thread's usual 2 MiB in Luau's parser, because the sanitizer's frames are larger. It passes with a larger stack. A node compiles in a child process with 64 MiB.
