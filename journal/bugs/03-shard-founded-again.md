# Bug 03: a shard that had moved was founded again, and acknowledged writes vanished

**Fixed.** What this page says remains was closed by [founding on command](../founding.md).

## How it showed

With eight nodes, a rebuild moved shard 0 off all four of its founders. Their disks were later replaced one at a time. After
a power cut they came back first and founded it afresh: saved objects were `not_found`, and new ones vanished when the real
shard returned. Founders that had all been drained did the same to a whole world when they were started on empty folders.

## Cause

Only a tombstone on a founder's disk said that a shard had ever been founded. A replaced disk had none.

## Fix

- A world has an id, which its first founder draws once **every** founder has said that its disk is blank. Each disk logs it,
  and every frame between nodes carries it (`world`'s `node/identity.rs`). A blank disk founds nothing.
- When the director has heard from an owner of every shard, the world is *whole*. That bit travels and is logged with the id,
  so a replaced disk learns both at once, and is not ready before it has saved them. A whole world founds nothing.
- A released folder has neither. Until its director declares it whole, a founder skips any shard that its map has moved or split.
- Blank founders listen for 1 s before they draw a world. A node that joined and still runs reaches them in that time, and they enter its world.
  Before, they met each other first, and founded a second world beside it.
- A drained founder leaves `drained-N` beside its credentials, and refuses an empty folder while that is there. One such
  founder keeps a new world from beginning.

A tombstone for each shard that a peer has held was rejected: it would also stop a founder whose first copy was lost before anyone had it.

## What remains

If every founder is started on an empty folder, none has `drained-N`, and no node that joined reaches one within 1 s, they found a second world. It has another id, so
the two exchange nothing, and the joiners keep their files. These are the manual's own steps for founding a world again before a restore. Each thing that a founder could notice is there in that case too:

| It could notice | But |
|---|---|
| A mark that every founding leaves beside the credentials | A restore under the old credentials has it too, and 62b93f0's manual allows that |
| A switch that has had another world's map | Switches may run on through a new founding |
| A client that knows the earlier world | So does a game server that has run through a restore |
| A joiner that comes later | So does one that was off during a restore, and it must not stop the new world ([bug 4](04-earlier-worlds-folder.md)) |

So no fix is left to try: no rule closes it and keeps the released manual true. Take a world with a joiner, stop every node, and start the founders on empty folders with their usual commands. If the operator means to restore, they must found a world:
the manual says so, and bug 4 was reported with exactly these steps. If the folders were lost, they must not. The two cases have the same files, commands and messages.

Only the operator knows which is meant, so a fix must have the operator say more than 62b93f0 asked:

| Founding only when asked | Why not |
|---|---|
| By a flag or a command | Every released way to start a cluster would stop working. A flag that stays in a service's file brings the bug back. |
| By removing a mark that joiners cause beside the credentials | The released steps for a restore would stop, in the middle of a disaster. Founders that lose their machines lose the mark too, so the bug would remain. |

The first world's remaining copies are on its joiners, and they keep them.

## Tests

`founders_whose_disks_were_replaced_in_turn_do_not_found_a_moved_shard_again`, `founders_that_are_all_blank_enter_the_world_of_a_joiner_that_is_running` and
`four_blank_founders_found_nothing_while_the_others_are_away_or_once_they_are_back` in `crates/sim/tests/stories/folders.rs`, and
`a_drained_founder_refuses_to_start_on_an_empty_folder` in `crates/cli/tests/worlds.rs`. What remains is marked there.

## Cost

- Availability: a new world serves nothing until all its founders have been up for 1 s. Before, the shards whose four members were up served.
- Format: the log's files are version 2, with a `World` record. Earlier programs refuse them by name.
- Protocol: four bytes on each frame between nodes, and two messages at a founding.

An independent review upgraded a world of 62b93f0 with joiners while two disks were replaced, which held. It found that blank founders enter the world of one folder that
was not emptied, and then wait until all are emptied again. Their log now says so.

Two more reviews looked for a fix of what remains, and found none. `switches_that_outlive_a_world_serve_the_next_ones_map` takes these very steps, with a joiner that is off and the same credentials, and requires a new world.

With the fix taken out, both stories fail, and so does the simulator's `upkeep` checker on seed 71 with eight nodes. That takes a chore of its own, in which a shard's founders fail one by one. Without it, none of 500 seeds moved a shard far enough.
