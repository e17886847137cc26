# The journal

One page for each design decision: the problem, the options with their numbers, and the wrong guesses. A page describes the code of its day, and the
[manual](../README.md#documentation) describes today's. [Bugs](bugs/README.md) and [runs](#runs) have folders of their own.

## The design

- [Which family of design](design-family.md): one owner for each object, and replicas whose age is vouched for
- [Exactly once](exactly-once.md), and [which refusals a key keeps](kept-refusals.md)
- [Errors' causes](causes-of-errors.md)
- [Shortages and clocks](shortages-and-clocks.md): no shared limit or queue ends a paid handler
- [Folders in a format that is no longer written](earlier-formats.md), and [format 10](format-10.md)
- [Mending an object whole](mending-whole.md), and only the one that was read
- [What the fixes of 0.5.0 cost](cost-of-0.5.0.md)
- [A quicker first run, and quicker tests](quick-loop.md)
- [The owner's rooms](rooms.md): why calls pointed up, and why it is still large
- [Trades](trade-protocol.md): two-phase commit with reserved quantities
- [Trades of several legs, and standing offers](legs-and-standing-offers.md)
- [Goods](goods.md): properties in place of a count, and a mint that costs a draft nothing
- [Changed items](changed-items.md): a large inventory is streamed once
- [Changed fields, and a stream's cursor](changed-fields.md)
- [Facts of large values](facts-of-values.md), replicas that are edited in place, and what a cold read sends
- [Stubs of any size, and the order of a loop](large-stubs.md)
- [One tie for all of a node's shards](node-ties.md)
- [Presence](presence.md): a numbered stay fences each game server
- [Frames and sensors](frames.md), and why the index is no crate
- [Settlements](settlements.md): one number for each pair of shards settles their verdicts.
- [A replica's age](replica-ages.md), [seeing one's own changes](own-changes.md), and [which clock leases read](clocks.md)
- [Many watches](many-watches.md): freshness is judged for each source, and what else asks again item by item
- [Confirming beside the work](confirming-beside.md), so that cold reads take two round trips, and why one cannot keep the guard
- [One live copy](one-live-copy.md), which replaced [two whole ledgers](running-ahead.md)
- [Followers tell the next party](forwarding.md): measured, and not landed
- [Early answers](early-answers.md) and [fewer legs](fewer-legs.md)
- [Backups](backup.md), and [at the world's size](logged-cut.md)
- [The archive](archive.md): how a shard knows what has changed, and how parts keep in step, and [what it knows of itself](archive-identity.md)
- [Mending, reverting and erasing](mending.md)

## Handlers

- [Turns](turns.md): atomic until the first effect
- [The gate](gate.md), which replaced [claims](claims.md) and the search of [the code ahead](code-ahead.md)
- [Why each wait for a failed server is needed](waits.md)
- [What a waiting handler keeps](waiting-handlers.md), and [sharers that follow each other](followers.md)
- [The whitelist](whitelist.md) of plain code, and [circles](circles.md) of calls
- [A handler has one state](one-state.md), and [cheap waits](cheap-waits.md): `world.all`, and handlers that end with their letter
- [Drafts](drafts.md): when a turn runs again, and what it may reuse
- [Provisional views](provisional-views.md): how a contested handler makes several fresh reads in one round trip
- [Lanes](lanes.md), which replaced [lines behind a paused handler](lines.md)
- [The check of sleeps](check-of-sleeps.md) at deploy, which replaced [the trace and second looks](second-looks.md)
- [Stored handlers that the check refuses](barred-handlers.md) fail before they do anything
- [Surviving a crash](handler-replay.md) by replaying inputs
- [Failed sends, timers and watches](failed-deliveries.md), [handlers that end half-way](half-done-handlers.md), and why one can still [give up for room](giving-up-for-room.md)
- [`_init`, timers and watches](timers.md), and [timers that make up a stop](catching-up.md)
- [One mark for a shard's ticks](marked-ticks.md)
- [Upgrades, and starts that fail](upgrades.md)
- [Removals, starts and upgrades behind the gate](removals-and-starts.md)
- [Listens, replies and addressed emits](messages.md), and [a region's stream](region-streams.md)

## Scripts and their data

- [The engine](script-engine.md), its [budgets](script-budgets.md) and its [order of iteration](iteration-order.md)
- [Values](values.md), [stores](stores.md), [ranks](ranks.md) and [large inventories](large-inventories.md)
- [Things and creators' regions](things.md)
- [Removals, seals, and the goods in a thing](removals.md)
- [Modules](modules.md), and [listing and deleting scripts](deleting-scripts.md)
- [Creators' tests](creator-tests.md)

## The log and the directory

- [The replicated log](replicated-log.md): raft-rs behind five guards
- [The log on disk](log-on-disk.md), [writing it](writing-the-log.md), [its syncs](pacing-and-syncs.md) and [its snapshots](snapshot-pacing.md)
- [Founding, replacing and splitting groups](replacing-members.md)
- [Takeovers and bystanders](takeover-stall.md), and [what waits after one](takeover-backlog.md)
- [Founding a world on command](founding.md)
- [Rolling upgrades](rolling-upgrades.md)
- [Waiting for an absent member, and declaring a disk lost](lost-disks.md)
- [Where the log departs from Raft](departures-from-raft.md), and what keeps each departure safe
- [The roll, and proofs that lapse](lapses.md), for processes that wake after their node has run elsewhere
- [Anchors](anchors.md), for when a node may trust its revoked tokens
- [Sites](sites.md), which tell a node that has moved from one that has restarted
- [Five voters in three zones](five-voters.md)
- [Sick machines](sick-machines.md)
- [Rounds](rounds.md): one message for all of a peer's logs, and idle shards that cost nothing
- [Leases that an owner names](named-leases.md), and [answers that rest on them](trusted-clocks.md)
- [The log's part of a turn](cost-of-the-log.md), and what did not shrink it
- [Avatars in the memory budgets](avatars-in-budgets.md)
- [The directory](directory.md), and [maps as changes](map-changes.md)
- [Placing shards by cost](placement.md)
- [One budget of memory for a node](one-budget.md)
- [Where a failover's time goes](failover-phases.md)
- [Slow machines](slow-machines.md), [hosts that withhold cores](slow-hosts.md), and [machines that return](returning-machine.md)

## The network

- [The grid](grid.md), which replaced [direct links](peer-links.md): its [paths](grid-paths.md), [waits](grid-pacing.md), [bytes](bytes-and-bundles.md) and [simulation](grid-in-the-simulator.md)
- [The switch](switch.md), [its cost in a large fleet](switch-in-a-fleet.md), [a node's credit there](lines-and-credit.md), [the beat](beat.md), and [why a longer one lost](beat-by-the-waits.md)
- [Machines that are short of cores](starved-machines.md), and [why fewer threads make no turn cheaper](cost-of-a-turn.md)
- [Beacons, and other costs that grew with the fleet](beacons.md)
- [One rule for sending again](resends.md)
- [The client on the grid](client-on-the-grid.md), and [when it resends](client-resends.md)
- [Many light clients](many-clients.md)
- [The second reading, a full machine's beat, and `--prefer waits`](second-reading.md)
- [The TypeScript client](typescript-client.md), and one list of cases for all clients
- [Clients for game engines](engine-clients.md): one C library over the Rust client
- [Batches over HTTP](batches.md), and one Python client for threads and asyncio
- [The order of overlapping calls](client-order.md), and [which world a client belongs to](client-worlds.md)

## Load and speed

- [What an event costs, and its floor](cost-and-floor.md)
- [Half the engine's instructions](first-slices.md): an arena, jottings and short ways, and their review
- [The core](core-speed.md), [the engine](engine-speed.md) with [its nursery and stubs](nursery-and-stubs.md), [the event loop](event-loop.md), [HTTP](http-speed.md) and [loading memory ahead](loading-ahead.md)
- [A request's path through its owner](frame-to-answer.md), and [its instructions](counting-a-request.md)
- [What a purchase costs its owners](cost-of-a-purchase.md): it waits as one row
- [Sales for every usual purchase](wider-sales.md): calls after the trade, several kinds, and a prelude that remembers
- [Fewer bytes for a purchase](shorter-records.md): short records, and a compressed history
- [Huge pages](huge-pages.md): 2 to 6%, once memory has settled
- [The last percents of an event](last-percents.md): where a rise of 3% came from, small gains, and the sanitizers
- [Where the time goes](cost-of-a-beat.md) now that the instructions are few, the peaks against 0.3.0, and the guided build
- [Budgets of instructions](budgets.md), which keep what has been gained
- [All that grows in a node](bounds.md), and [what can end a handler](refusals.md)
- [Flat rows](flat-rows.md), and [the allocator](allocator.md)
- [Fair shares](fair-shares.md), [refusing work](overload.md) and [bearing a backlog](patience.md), [letters that wait](waiting-letters.md) or [are deferred](deferred-letters.md), and why [load is not failure](load-is-not-failure.md)
- [Naming a costly creator and a slow callee](top-and-trace.md)
- [Every bound](bounds.md) of release 7cc21189

## Callers and security

- [Bare names are the operator's](bare-names.md)
- [HTTP keys](http-keys.md) and [uploads](http-uploads.md)
- [Suspending a creator](bans.md): refuse what someone waits for, and keep the rest
- [The register of tokens](token-register.md), and [tokens after a restore](restored-tokens.md)
- [Clients that are forked, and buttons that are pressed again](callers-repeats.md)
- [Hashes that strangers can aim at](hash-seeds.md)
- [A console that neither repeats nor loses a change](console-safety.md)
- [Reading the code against its dependencies](dependencies.md)

## Checking

- [The simulator](simulator.md), [its blind spots](simulator-blind-spots.md), and [its check of handlers](serial-check.md), [as rewritten for the gate](judging-the-gate.md)
- [How often seeds take the fast paths](fast-paths-in-seeds.md), and the bazaar that raises the rare ones
- [A model of the handlers' rule](model-of-the-rule.md), and [the rule of reaches](reaches.md), and [how it was built](building-reaches.md), and [what a wrong walk costs](records-of-uses.md)
- [Judging other objects' state](guilds.md)
- [An owner's invariants](invariants.md), checked after each simulated step, and the mistakes that were planted for them
- [A model of the handlers' rule](model-of-the-rule.md)
- [The fault harness](fault-harness.md), [the load driver](load-driver.md) and [its three mixes](three-mixes.md)
- [One store of code for each node](code-store.md), idle creators, and tokens as rows
- [Cold scripts](cold-scripts.md): warming code and VMs, thin loads, and what a creator costs
- [The city](city.md): a workload with a real world's shape, what 0.3.0 does with it, and where the time goes
- [What fills first in the city](city-bottlenecks.md): its refusals, its tail, its profile and its failover, and each cost of the table again
- [Against 0.3.0](against-0.3.0.md): what the arena, sales and the new watches gain on a quiet machine, and the city
- [The first fleets of 0.4.0](first-fleets.md), and where their time goes
- [What the fixes since 0.2.0 cost](cost-of-the-fixes.md)
- [Changed tests](changed-tests.md), each with an independent verdict, and [those of 0.5.0](changed-tests-of-0.5.0.md)
- [What 62b93f0 promised](promises.md), and [where the manual then promised less](weaker-promises.md)
- What the manual once admitted about [backups](admitted-backups.md), [disks](admitted-disks.md), [memory](admitted-memory.md) and [scripts](admitted-scripts.md)
- [The wrong answers of the inline trial](inline-wrong-answers.md)
- [The manual's shape](manual.md), and [each release's changes in full](releases.md)

## Runs

- Speed: [the baseline](runs/baseline.md), [figures up to 62b93f0](runs/figures-to-62b93f0.md) and [up to 02a30da1](runs/figures-to-02a30da1.md), [the cost of the fixes since](runs/cost-of-fixes.md), [each feature](runs/feature-timing.md), [small pages](runs/cost-of-small-pages.md), [memory over an hour](runs/node-memory.md)
- [The cost of the gate](runs/cost-of-the-gate.md), against 7cc21189
- Scale: [from 32 to 2,000 nodes](runs/scale-runs.md), [separate machines since 7cc21189](runs/separate-machines.md), and [packets in the simulator](runs/simulated-scale.md)
- Promises: [the harness](runs/harness-runs.md), [the check of 62b93f0](runs/final-check.md), [later checks](runs/promise-checks.md), [open seeds](runs/open-seeds.md), [upgrades](runs/upgrade-check.md), [roles](runs/roles-pass.md), [tries of the fixes](runs/tries-of-the-fixes.md)
