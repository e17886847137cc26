# Half the engine's instructions

## The problem

After [the nursery and stubs](nursery-and-stubs.md), the engine took 17 to 23% of a node's time. The creator's own bytecode and builtins were only 7 to 17% of that.
The rest prepared for what seldom happens: a wait, a rival, or a look at a field that no one reads.

## The design

A first slice pays only for what it touches, and builds the general records when it first needs them. Each short way gives up at anything odd, having changed nothing.
The older code then decides, so it alone has the errors and the rules of earlier releases.

## What each step gained

Instructions saved for each request, by `scripts/count` on release builds of b9587499 with the steps applied in turn. They were counted before the review below, and not again after it.

| Step | `world` | `town` | `market` | Lines | Price |
|---|---|---|---|---|---|
| Young objects lie in an arena, in place of spare tables | 820 | 2,290 | 1,110 | 360 | Budgets hear of up to 16 KiB late |
| Strings are found by a quick hash with a secret seed | 280 | 960 | 210 | 100 | Keys still need Luau's own hash, for replays |
| A field is fetched from a stub's bytes | 1,160 | 970 | 60 | 230 | A hook in two of Luau's instructions |
| A short encoder | 140 | 1,490 | 350 | 290 | Two encoders, which debug builds compare |
| Jottings in place of the fields of `self.state` | 460 | 1,970 | 2,030 | 410 | They must be spelled out before any field is read |
| A straight way into and out of a first slice | 850 | 870 | 1,010 | 360 | Two ways to clear a `Run` |
| Safepoints and loops inside the interpreter; `format`, `split`, `concat` and `lower` | 150 | 1,370 | 130 | 260 | More patches to carry to each new Luau |
| A store's few keys in lists; names checked once; a trade's checks | 480 | 840 | 3,670 | 400 | |
| No arena for a handler that waited last time | -30 | -50 | -10 | 20 | |
| **The engine, before and after** | 8,510 → 4,200 | 21,220 → 10,520 | 15,180 → 6,630 | | |
| **The whole request** | 26,590 → 22,290 | 45,870 → 35,170 | 78,670 → 70,120 | | |

All were kept. Each but the last saves at least 3% of a request on some load, and the last bounds memory. On `arena`, which was held out, the engine went from 25,030 to 16,480.

In time the gain is smaller. Two clusters of four nodes ran side by side on five cores of a crowded AMD EPYC host:

| Load | Answers for each core, new over old |
|---|---|
| `world`, 80,000 a second | 1.07, 1.07, 1.05 |
| `town`, 40,000 | 1.10, 1.09, 1.09 |
| `market`, 20,000 | 1.05, 1.03 |
| `arena`, 20,000 | 1.05, 1.05 |
| The old build beside itself | 1.00, 1.01 |

Alone, the engine is twice as quick. In a node its time fell by only 30 to 40%, so the goal of a half is missed there. Its hottest instructions are loads, so the cause is probably cold caches at each turn.

## What failed

- An arena for every slice took 100,000 sleepers from 286 MB to 442, since each kept a page that was mostly dead. Now a VM has at most 32 pages, and the sleepers take 287 MB. With 20,000 scripts they take 332 MB, from 307.
- An arena gives a retried replay the same addresses, and handlers of old releases count on new ones (bug 130). Their objects are kept.
- A check of names that was left to the compiler's vectoriser took twice the instructions of the plain loop.

## The review

The C++ and the `unsafe` code were read again for objects that outlive the arena, for stubs' identity, and for anything that a replay could see. That found no memory error, and these:

- **Colliding keys had become free.** Strings that collide used to pay as they were made, and the seeded hash ended that. But a table still places its keys by Luau's hash, and the decoder linked them without walking their chain.
  So a client could have given an honest script 3,500 keys in one chain, and every search would have walked it uncounted. The decoder now pays for any chain of more than 16.
- **Nothing made code spell out jottings.** Debug builds now panic at any look at the fields while there are jottings.
- **Nothing made a new field of `Run` or `State` get cleared on the short way.** Two assertions now name every field, so a new one does not compile until it has a place.
- **Luau's `realloc` would corrupt a block of the arena.** Today it gets none, and an assertion guards that against the next Luau.

The seed cannot reach a script. It decides only where a string lies in the VM's own table, which nothing lists, and whose searches are no longer charged.

A deploy no longer refuses a script whose constants collide, since they load as quickly as any. Used as keys at the top level, they meet the clock's limit on a load, as computed keys always did.

Two tests run random handlers. The first requires the results, patches, calls and notes of b9587499, to the byte. The second adds errors, preemption and exhausted memory,
and requires the same from a new engine as from one whose collector and other handlers run at every wait.
AddressSanitizer would see only the C++, since Rust's needs a nightly compiler, and Rust reads Luau's objects directly. [It has since been run with one.](last-percents.md#the-sanitizers) Debug builds tell valgrind which blocks are free, and under valgrind the arena reuses none at once.
It found nothing in 400 cases of each of those tests, or in 159 of the engine's other tests. With the collector's marking of a stub's bytes taken out, it reported the read of freed memory.

## What is left

The engine now takes 12 to 18% of a node, so one that cost nothing would give 1.14 to 1.22 times more. None of these was built, and the gains are estimates.

| Idea | Share of a node's CPU |
|---|---|
| State and views kept as Luau tables | 1 to 2%, for several times the memory |
| Native code | Under 1.5%. Stubs, barriers and safepoints would all need porting. |
| Fewer dead strings from handlers that wait | 0.5 to 1% |
| Jottings after a wait, and maps over 1 KiB as stubs | 1 to 2%, on scripts that have those |
