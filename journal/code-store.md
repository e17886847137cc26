# One store of code for each node

## The problem

Each shard logged its own copy of every script that it used, and pinned a replica of the creator's and the operator's script of that name. Each member of a script's home kept another copy in memory.
So 25,000 scripts of 4 KB took 5.3 GB on four nodes, and with 100,000 the cluster thrashed. The budget also walked every script ten times a second, which took 35% of one profile.

[The manual](../docs/architecture.md#code) describes what replaced that. This page has the choices, and the figures.

## What must stay true

A shard must take over and run its handlers while their script's home is down. A suspended handler must go on with exactly the code that it began with, however many versions have been deployed since.

| Option | Verdict |
|---|---|
| Only hashes anywhere, with the node's store as the only copy | Rejected, and not built. The store would have needed all that the log has: rules for old and empty disks, for members that change, and for two losses at once. Backups would have read from it. One wrong sweep would lose a handler for good. |
| Code in the log's entries, and only hashes in snapshots | Rejected, and not built. It logs each script again for each shard, which was most of the traffic, and a member would have to read every entry. |
| **The home's log has every version, a suspended handler's shard logs its code, and the store has the rest** | Chosen. Nothing in the store is a last copy, so a mistake there costs time and never data. Takeovers of suspended handlers and backups did not change. |

So a shard's log does still hold code in two cases. A handler that is suspended after an effect logs it, and so does a redeploy, which should not wait for two more round trips and a sync.
The outline replaces it after half an hour. That time was first ten minutes, which made a hot script be logged three times as often.

The home's copy is compressed, since it is now the largest thing that an idle script takes. It is not compiled again at use: releases differ in their bytecode, and a handler must be replayed on its own.
For the same reason the store's key is a hash of the whole encoded script, and not `Script::hash`.

## Waiting for the disk

The core does no I/O, so an event whose code is not in memory must wait for a thread.

| Option | Verdict |
|---|---|
| Park the object, as a first use does | Rejected. A parked object is closed, which call backs, lanes and the search for deadlocks all see. After a failover that would have happened at every object with live handlers. |
| Read from the page cache on the core | Rejected. A stuck disk would stop the core, which could then not hand its shards over. |
| **Rest the creator's queue** | Chosen. The work goes back to the head of the queue, and nothing else changes. The code for the next 256 works is read with it, so one creator with many scripts does not pay a step for each. |

## Hearing of deploys

A stream from each home names the scripts that have changed. It has no cursor: after a loss the user lists its names and versions again, at about 40 bytes each.
A cursor would have needed an index by version at the home, and a logged place for each home in each user. The home keeps four bytes for each name, so a deploy goes only to the shards that use it.

The news carries no code. The user pins the script's replica for 90 s, which reuses the windows and retries that pins already have. Until `upgrade finish` it pins all its scripts for good, as 0.3.0 expects, so the last format needs almost no code of its own.

## Checks

Half the simulator's seeds keep hardly any code in memory, and half give up idle code within seconds. Seeds 7800100 to 7800299 made 2,372 first uses by key, 2,529 waits for code and 4,773 fetches.
They reduced 1,774 scripts to outlines, swept 520 and heard 2,089 deploys. An invariant requires that a logged handler's code is whole. The stories named `code_store` stop a home's every member, garble packs, empty disks and move a shard.

| Planted mistake | Found by |
|---|---|
| A first use waits for one member's disk, and not for three | `a_first_use_is_answered_only_once_three_members_have_the_code` |
| Code leaves the ledger while a handler needs it | The invariant, in `a_suspended_handler_needs_neither_the_home_nor_any_store` |
| A sweep marks nothing | `a_node_drops_the_code_that_no_shard_uses_and_keeps_the_rest` |
| A user ignores a gap in a stream of deploys | Nothing. Its next question then seems unanswered, so the stream begins again half a second later. |
| A move does not wait for its joiners | `a_shard_gives_its_code_to_a_node_before_it_moves_there`, once it looked at each joiner's disk. Its first form only ran a handler, and passed. |

## Figures

Four nodes and the driver shared four cores of a 32-core virtual machine whose load average was between 60 and 110. The build was `quick`, the folders were in memory, and each figure is of one or two runs.
The earlier figures are those of 0.3.0, from another day. So memory and ratios can be compared, and times cannot.

| Case | 0.3.0 | Now | Aim |
|---|---|---|---|
| A deployed script of 4 KB that no object uses | 61 KB of memory | 6 KB | |
| A million small scripts | Not reached | All deploy, at a flat 0.5 to 0.7 ms of CPU. The cluster has 2.6 GB, and idles at 2% of a core a node. | Under 5% |
| 100,000 scripts of 4 KB, each with one object, touched evenly 20,000 times a second | The world could not be filled | 2.9 to 3.2 GB, and 106 µs an event against 39 with 250 scripts. A tenth of the events were refused. | **Missed:** 2 GB, and 1.25 times |
| 2,000 or 20,000 idle scripts, each of its own creator and bound to objects, beside 20,000 events a second | | 32.1 and 32.9 µs an event | A fifth more at most |
| The full `city`, at 10,000 events a second in all | The fill was stopped at 6 GB of disk and of memory | 3.3 GB, and 5,400 answers for each core. 1% were refused, and none was wrong. | |

**The miss is the engine's.** In that run one node had handed its shards over, so each of the others used 33,000 scripts. A loaded script takes about 10 KB of Luau's heap, and the engine keeps 256 MiB of them.
So a good part of the events must load their script. Loading, collecting what was pushed out and faulting in new pages fill the top of the profile, and decompressing is about 3% of it.
The three working nodes had 0.8 to 1.1 GB each, of which the engine counted 270 MB. The floor for 25,000 loaded scripts a node is 1 GB in all, so the aim needs less of each script to be loaded.
The next step is to load a function only when it is first called. A smaller one is to remember which scripts assign no module variable, since each load reads the whole bytecode again to check that, for about 5% of the profile.

**Folding.** The node's cache first held whole scripts, with their source and bytecode, beside what the engine had loaded from them. It now holds them compressed, at 1.8 KB for a script of 4 KB, and the engine opens one only to load or analyse it.

**Padding.** Each write to a pack fills a block, so deploys that come one at a time take 4 KiB each until the next sweep, and up to twice their size after it. The 100,000 scripts had 950 MB of packs on four nodes.

## Creators

Each creator had a queue in each shard where it had an object, with two pools and a buffer, and three periodic walks visited them all. An idle creator now has a row of about 50 bytes, and its queue is made when work comes.
With more than 64 queues awake, a drained one goes straight to the next creator. With fewer it stays, because what it has measured of its own pace decides when it refuses work.
The budget's totals are kept as the ledger changes. Only a shard that is nearly full weighs creators, and then only those that have had work or hold much.

| 400,000 objects of one script | 20 creators | 20,000 | Ratio | In 0.3.0 | Aim |
|---|---|---|---|---|---|
| An event, µs | 33.5 | 37.7 | 1.13 | 1.6 | 1.25 |
| A node's memory, MB | 110 | 187 | 1.7 | 6 | **Missed:** 1.25 |

What is left belongs to each pair of a creator and a shard, of which there are about 230,000: a kind in the ledger, the owner's row for it, and their places in three maps.
Those add up to about 400 bytes, and the measured difference is 1,300. The rest has not been traced. A kind is also never freed, and both halves of a split keep all of them.

## Tokens

The register was one object's state, which each request copied and counted. It is now five sorted tables in that object's stores, with up to 48 rows under one key.
A key for each token would have counted about 400 bytes with its index, where a page makes that under 90. The table of children lets a revocation find a family without reading the rest.

A million tokens were made at 0.24 to 0.36 ms of CPU each, with no trend. In 0.3.0 that rose from 0.3 to 8 ms, and ended at 100,000. A rotation then took 12 ms, and a revocation 6.
Rotating or revoking a token that has made very many others still rewrites all their rows in one log entry. That was not timed with a million.
