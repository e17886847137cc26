# Cold scripts

[The store of code](code-store.md) left two aims missed. With 100,000 scripts of 4 KB, four nodes took 3 GB and an event cost 2.7 times as much as with 250. And 20,000 creators took 1.7 times the memory of 20.
The figures here are of `quick` builds, on eight cores of their own on a busy host, where a miss of the cache takes 150 to 320 ns.

## Warming

A queue loaded its next 32 works' rows together. In [the city](city.md) each creator's queue has one work, so nothing overlapped. Nor was any code loaded ahead: by reading, a handler with a cold script touches about 60 lines of that, and 85 of its VM.

A shard now warms the next pieces of all its listed queues. With 64 or more scripts loaded, the engine also keeps a list of each handler's lines, found by a walk from its closure, and prefetches those with the VM's.

| 20,000 events a second, both builds side by side, one run | Before, µs | After |
|---|---|---|
| 250 scripts | 33.0 | 33.1 |
| 20,000 scripts, with a handler of two statements | 36.2 | 35.1 |

So a cold script cost such a handler only 3 µs, which was less than guessed, and warming saves a third of that.
Fewer and larger VMs would share more of their state. They were not built: a VM that fills with waiting handlers makes all its scripts load again, and its table of strings grows in one step.

## Thin loads

The rest of the 2.7 times was loading. A script of 4 KB takes 12 KB of Luau's heap, the cache holds 256 MiB, and nearly all of that is handlers that seldom run.

| Option | Verdict |
|---|---|
| A larger cache | Not built. It ends the loading, and adds to the memory. |
| Luau's `luau_loadlazy` | Not built. By its sizes it saves about 40%, since it keeps the bytecode and a stub of each function. It would also allocate inside handlers, which replays must repeat, and the walks over bytecode would meet stubs. |
| **Drop the table of handlers, and keep what one handler can reach** | Chosen. It needs no change to Luau, and the collector does the work. |

Once the cache has 64 MiB, a script's first load is *thin* (`script`: `thinning.rs`). If the script then needs another handler, it is loaded again, whole. So no script is loaded more than twice before it is pushed out.
A script stays whole if any handler passes `self` on or indexes it by a variable, since that could reach any member. The meter still gets the size of the whole load, so a handler's budget does not depend on which copy it runs.

| Each script has one object, touched evenly 20,000 times a second | Memory of four nodes | An event, µs | Aim |
|---|---|---|---|
| 250 scripts | 0.40 GB | 35.7 | |
| 100,000 scripts, before, on another day | 2.9 to 3.2 GB | 2.7 times as much | |
| 100,000 scripts, one run | **1.91 GB** | 41.7, or **1.17 times** | 2 GB; 1.25 times |

That load uses one handler of each script's eleven. One that used several of every script's would still fill the cache, and load as often as before.

A heap profile showed a second cause. A first use whose members took over 250 ms to store the code logged it whole, and it then stayed in the ledger for half an hour. Such code now leaves as soon as the members have it. That was not measured by itself.

Seeds 9400100 to 9400179 made 91 thin loads, and the test of random handlers compares an engine that thins with one that does not.
A thin table that lacked the members which its handler's constants name was planted, and `a_thin_script_still_has_all_that_its_handler_can_reach` found it.

## Deploys

Half of a deploy's CPU is the compiler's child. It compiled and vetted each source twice, the second time for the lint and in a new VM. That was 17% of a profile of the city's deploys, and is gone.

## Creators

This aim is still **missed**: 400,000 objects take 105 MB a node with 20 creators, and 175 with 20,000. A heap profile with 14,000 pairs of a creator and a shard on a node found about 650 bytes for each.

| Part | Bytes for each pair |
|---|---|
| The owner's row for the kind, and its map | 135 |
| The kind in the ledger, and the creator's totals | 130 |
| The creator's row among the queues, and its map | 100 |
| The node's counts for each script | 80 |
| Not traced past the node's turn; probably the lookups' tables and the streams of deploys | 190 |

The process had twice as much resident as it had allocated. Keys that are positions in place of names would save about a quarter, which would not reach 1.25 times. A kind is also still never freed.
