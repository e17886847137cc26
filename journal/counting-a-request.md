# Counting a request

## The problem

Eight rooms had each been tuned for a few percent, and timings that drift by 10% could not show which changes had helped. The plan was to rebuild the path of an event that does not wait, and to halve its instructions.

**That was missed by far.** Instructions fell by 7% on `world` and 5% on `town`, and the CPU by 2%. Parts of the path were replaced, but it was not rebuilt, and it has more lines than before.

## The count

`scripts/count` runs a real workload on eight simulated nodes under callgrind, in about a minute. It leaves out switches, the kernel and snapshots. Its 10,000 objects make fewer cache misses than a full world would.
The builds had no link-time optimisation. "After" also has the first code for avatars' stays and regions' streams, which "before" lacks.

| Instructions for each request | `world`, before | After | `town`, before | After |
|---|---|---|---|---|
| Decoding its frame | 1,120 | 1,170 | 1,200 | 1,270 |
| Admission | 2,380 | 2,270 | 2,690 | 2,610 |
| The engine and Luau | 11,230 | 10,070 | 24,600 | 23,560 |
| Judging, recording and answering a turn | 2,620 | 2,460 | 5,610 | 4,680 |
| The rest of a queue's work, with plain writes and resumes | 4,280 | 3,640 | 4,480 | 3,910 |
| Releasing answers | 760 | 770 | 840 | 850 |
| The log, peers' messages and updates | 5,730 | 5,750 | 8,620 | 8,730 |
| **All** | **28,120** | **26,130** | **48,040** | **45,610** |
| Allocations | 6.0 | 6.2 | 17.8 | 13.0 |
| Misses of data and of code, in a cache of 1 MiB | 117, 86 | 116, 88 | 186, 180 | 190, 177 |

[The floor](cost-and-floor.md) runs a door's handler and writes its record in 3,100 instructions, a lamp's in 2,200 and ten reads in 16,900. Its states have fixed shapes, and it has no budgets or notes.

The profile is as flat in instructions as in time. `memcpy` was first, with 5% in 49 calls, and no other function had 4%.

## What each change gained

Each gain is that of the functions that the change touches, between the same two counts.

| Change | Commit | `world` | `town` |
|---|---|---|---|
| Luau fills an ended handler's small tables again, and keeps its empty pages. A thread is reset only if it has grown, and keys are found inline. | 9ccd5bbe | 1,160 | 1,040 |
| A table tries its last row first, and a job has a hint of its row | e34acb05 | 810 | 940 |
| A job stays in one box, where it was copied thirteen times | The same | 260, less an allocation | The same |
| Splices are found in one pass, and the owner keeps the state that it had | d24b9950 | 0 | 570 |
| Ids and values are checked with fewer branches | 1256f3c5 | 100 | 100 |

The rows overlap, since the engine's calls also search tables and check ids. Inlining moved some of the second row's work into its callers.

Two clusters of four nodes then ran [side by side](allocator.md#how-it-was-measured) on eight cores of a busy host. The cells are answers for each core, new over old.

| Load | After those changes | With the tries below too, and more new features |
|---|---|---|
| `world`, 100,000 a second | 1.03, 1.02, and 1.05 beside a run with 1.7% of errors | 1.02, 1.02, 1.02 |
| `town`, 40,000 | 1.00, 1.02 | 1.02, 1.01 |
| `market`, 40,000 | 1.02 | 1.02 |
| `key-check`, 200,000 | | 0.99 |

With all regions made one, the last build answered 183,000 and 196,000 of 300,000 a second, in turn with the first's 170,000 and 164,000. That owner's profile is the same flat one.

Changes over HTTP went from 19,700 to 21,800 for each core, in one run each on that host. The HTTP thread takes 54% of the servers' time, and nearly half of that is the kernel's. So the owner's path cannot give the goal of 60,000.

## Further tries

| Try | Result | Kept |
|---|---|---|
| Prefetching held answers, displaced rows and counts of references (1dd1a106) | Their functions fell from 2.2% of the time to 1.4%, in one pair of profiles. The total did not move. | Yes |
| The same for sessions' arrays, in that commit | 3.25% before, and 3.26% after | No |
| Decoding events and writes by hand (48218ffe) | About 150 instructions | No |
| [Stacks of freed blocks](allocator.md) for the HTTP thread (0d9fdfd6) | 1.01 and 1.06, side by side, with the rows above | Yes |

With all four, and more new features, the counts were 26,570 and 45,460. Luau had 130 more in `world`, after spare tables got a bound for each shape and ceased to count as heap. A review then found that a spare map counted only as many free nodes as were asked for, so it grew earlier than a new one, and one handler cost 2,029 in place of 1,886.

## What was not built

| Idea | What the count says |
|---|---|
| No `Handler` until a turn waits | Making, checking and dropping it take about 1,200 instructions, and perhaps 700 could go. The gate and every ending take a `Handler`, so each would need a second form. |
| Requests that borrow from their frame | Names of up to 22 bytes already allocate nothing, and decoding is 4% in all. A queued request must outlive its frame. |
| Encoding an outcome once | Its two encodings and its clones take about 300. |
| No earlier copies of objects | They take about 300, and [without them](flat-rows.md#what-was-not-built) a read would wait for a commit. |
| One admission controller | All checks of room take about 110. It would be simpler, but no faster. |
| Copying the layout of a map's keys from the last map with those keys | About 700 by estimate, for a second decoder beside the first |

## Wrong guesses

- **That the owner's bookkeeping was half of an event.** The engine is 40% of `world`'s instructions and half of `town`'s, and the log with its messages is a fifth. So with all else free, 60% would still be left.
- **That time would follow instructions.** It fell a third as much. No change removed cache misses, and the kernel and the switches are outside the count.
