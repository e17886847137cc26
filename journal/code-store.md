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

