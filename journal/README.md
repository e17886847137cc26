# The journal

One page for each design decision: the problem, the options with their numbers, and the wrong guesses. A page describes the code
of its day. The [manual](../README.md#documentation) describes today's.

## The design

| Decision | Outcome |
|---|---|
| [Which family of design](design-family.md) | One owner for each object, and replicas whose age is vouched for |
| [Exactly once](exactly-once.md) | A batch names the owner's reign, so an event that changes nothing logs nothing |
| [Which refusals a key keeps](kept-refusals.md) | Those of its handler or trade. A passing one from before they began leaves it free |
| [Trades](trade-protocol.md) | Two-phase commit with reserved quantities, and no lock |
| [A replica's age](replica-ages.md) | Watermarks from the owner. Relays were built first, and the grid replaced them |
| [Seeing one's own changes](own-changes.md) | A read waits only for its own object's changes |
| [Which clock leases read](clocks.md) | The raw monotonic clock, plus the time spent suspended |
| [Running ahead of the log](running-ahead.md) | Two whole ledgers, since replaced by one live copy |
| [One live copy](one-live-copy.md) | Followers store bytes, and load to take over. The standard mix costs 0.86 times the CPU |
| [Early answers](early-answers.md) | A script's write or call can be answered after two commits, not three |
| [Fewer legs](fewer-legs.md) | A trade begins before its handler, an offer goes beside its event, and a last write's receiver answers |
| [Backups](backup.md) | Shards put off trades' and scripts' messages until each has cloned its ledger |

## Handlers

| Decision | Outcome |
|---|---|
| [Turns](turns.md) | A paused turn runs again with its vote in hand, where a lock allowed 12 sales a second |
| [Claims](claims.md) | A handler that waits with work left claims what it has used, so handlers act one at a time |
| [The code ahead](code-ahead.md) | Values are followed through the whole script's bytecode, when a turn first ends in a wait |
| [Hidden reads and second looks](second-looks.md) | An unknown builtin reads all of its tables, and a write is traced to the read that made it |
| [Who waits behind a paused handler](lines.md) | A line for each avatar and each sender. Work with no effect is dropped at its deadline |
| [Failed sends, timers and watches](failed-deliveries.md) | They wait in a table of their own, are retried for a day, and are then listed |
| [Surviving a crash](handler-replay.md) | A handler's inputs are noted, and it is run again |
| [`_init`, timers and watches](timers.md) | An object stays parked until `_init` succeeds. Ticks keep their phase, and a watch has one run at a time |
| [Upgrades](upgrades.md) | `_upgrade` waits for handlers that have had effects, and a failed start goes on from its saved turns |

## Scripts and their data

| Decision | Outcome |
|---|---|
| [The engine](script-engine.md) | Luau through its C API, unpatched, with its bytecode rewritten |
| [Budgets](script-budgets.md) | Work is counted, and a server also reads its clock |
| [Iteration order](iteration-order.md) | Loops are rewritten to go in sorted order |
| [Values](values.md) | What would change silently between events is refused. Zero keeps its sign, and `_` is private at any depth |
| [Stores](stores.md) | Two persistent B-trees, whose tables are live |
| [Large inventories](large-inventories.md) | One ordered pass over up to 6,000 kinds. A purchase stays linear in them |
| [Modules](modules.md) | The deployer joins the texts, and the compiler keeps them as separate chunks |
| [Listing and deleting scripts](deleting-scripts.md) | Every shard is asked, and a deletion is the deploy of a marker |
| [Creators' tests](creator-tests.md) | The real core in the simulator, with a troubled region on nodes of its own |

## The log and the directory

| Decision | Outcome |
|---|---|
| [The replicated log](replicated-log.md) | raft-rs behind five guards, with staggered elections |
| [The log on disk](log-on-disk.md) | Segments of our own, which tell a torn write from damage |
| [Writing the log](writing-the-log.md) | Whole blocks through io_uring, started by a kernel worker. It saves about 5%, not the 15% hoped for |
| [Founding, replacing and splitting](replacing-members.md) | A member is a seat on one disk, and no seat is used twice |
| [Pacing and syncs](pacing-and-syncs.md) | More spare segments and full link-time optimisation. Staggered snapshots changed nothing |
| [Pacing snapshots](snapshot-pacing.md) | The next waits until the log has grown by half the size of the last |
| [Takeovers and bystanders](takeover-stall.md) | Steps are short for a second, and the backlog gives way |
| [The directory](directory.md) | The map is an object in an ordinary shard, and copies go on a ring |
| [Maps as changes](map-changes.md) | Each change is multicast, and a node that is behind asks any other |
| [Slow machines](slow-machines.md) | They lend their shards and keep their copies. The aim is not yet met in full |

## The network

| Decision | Outcome |
|---|---|
| [Links between nodes](peer-links.md) | Datagrams straight to the owner, since replaced by the grid |
| [The grid](grid.md) | A switch on each machine, linked to its row and column, with a budget of packets |
| [One path or two](grid-paths.md) | Every bundle takes both, for about 1% of a machine |
| [Fewer bytes and bundles](bytes-and-bundles.md) | Short heads, streams on one path, and shortcuts for busy clients. A third fewer bytes, and no less CPU |
| [Where a request waits](grid-pacing.md) | On commits in a row and on starved machines, not on nodes' turns |
| [The switch](switch.md) | Unix sockets, and a lone node's switch on its core's thread. A lone purchase got slower |
| [The event loop](event-loop.md) | A busy node let its input gather for 2 ms, until the beat |
| [The beat](beat.md) | One timer for a busy machine, which runs freely and finds its own period. Less CPU, and no shorter waits |
| [Resends between nodes](resends.md) | One rule, on a reset, a new reign or a new map. Silence only brings a probe |
| [The client's resends](client-resends.md) | It asks who owns the shard after 100 ms, and resends on evidence |
| [The client on the grid](client-on-the-grid.md) | Two links, and no sweep of resends |
| [A node waits for its switch](lines-and-credit.md) | A line for each class, and no turn begins while one is past its credit |
| [What waits after a failover](takeover-backlog.md) | The first in line gets the entries that it lacks, and the backlog is served by deadline |
| [A returning machine](returning-machine.md) | The grid's backlog goes once, on one path, and the log's is rationed |

## Load

| Decision | Outcome |
|---|---|
| [Sharing a node](fair-shares.md) | A queue for each creator in each shard, and quotas |
| [Overload](overload.md) | Queues refuse by waiting time, and a busy shard tells its clients a rate |
| [Load is not failure](load-is-not-failure.md) | A node says how late its input is, and its peers wait longer for it |
| [The wrong answers of the inline trial](inline-wrong-answers.md) | They were `limit` errors from 100,000 paused handlers. That refusal is now `overloaded` |
| [What small pages cost](cost-of-small-pages.md) | 3 to 7% of the CPU, which later work has won back |
| [The core's speed](core-speed.md) | The cost was mostly instructions, not cache misses, and the gain was small |
| [Loading memory ahead](loading-ahead.md) | After the beat, an event's cost is cache misses. Prefetching saves 7 to 13% |
| [A node's memory over an hour](node-memory.md) | It is nearly level after 20 minutes, and returning freed memory sooner saves an eighth |
| [The engine's speed](engine-speed.md) | Six steps halved an event's instructions |
| [The cost of HTTP](http-speed.md) | Fewer layers, and no key for an event that changes nothing, doubled key checks |

## Callers and security

| Decision | Outcome |
|---|---|
| [HTTP keys](http-keys.md) | Brief keys run on the shard's clock, and quotas are for a holder and a creator |
| [Unfinished uploads](http-uploads.md) | A body is charged its declared size before it is read |
| [Hash seeds](hash-seeds.md) | A seed for each table, and Luau's collisions are charged to the handler |
| [Revoking tokens](token-register.md) | The director keeps a register, and revokes a whole family at once |
| [Tokens after a restore](restored-tokens.md) | A restore begins a new era, which ends all older tokens |
| [The console](console-safety.md) | A press owns its key, and a deploy names the version that it replaces |

## Checking and measuring

| Decision | Outcome |
|---|---|
| [The simulator](simulator.md) | Every change leaves its own trace, so most rules compare sets |
| [Its blind spots](simulator-blind-spots.md) | Generated scripts, required service and small capacities |
| [The grid in the simulator](grid-in-the-simulator.md) | Real switches, and a second layer that spoils single frames |
| [The serial check](serial-check.md) | Generated handlers must agree with a model that runs whole stretches one at a time |
| [Open seeds](open-seeds.md) | What each large sweep found in the product and in its checkers. None of 200,000 has passed whole |
| [The fault harness](fault-harness.md) | Separate checkers on real processes, which see only what clients see |
| [The last check of the promises](final-check.md) | No run within the assumptions lost or repeated a change |
| [Dependencies](dependencies.md) | Reading the code against its libraries found three mismatches |
| [The load driver](load-driver.md) | It is open-loop, and knows each right answer |
| [The baseline](baseline.md) | Commit `19d7646`, and the first comparison with it |
| [Timing each feature](feature-timing.md) | Only listing was quadratic, and one scan now sorts 16 pages |
| [Runs of up to 2,000 nodes](scale-runs.md) | Before the grid, machines ran out of packets first |
| [Packets at scale](simulated-scale.md) | On the grid, a simulated machine of 1,000 sends about 8,500 a second |
