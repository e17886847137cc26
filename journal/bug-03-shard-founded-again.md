# Bug 03: a shard that had moved was founded again, and acknowledged writes vanished

**Partly fixed.** What remains needs every founder of a world to lose its folder and its credentials' folder.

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
- A drained founder leaves `drained-N` beside its credentials, and refuses an empty folder while that is there. One such
  founder keeps a new world from beginning.

A tombstone for each shard that a peer has held was rejected: it would also stop a founder whose first copy was lost before anyone had it.

## What remains

If every founder is started on an empty folder, with fresh copies of the credentials, and no node that joined reaches one
first, they found a second world. They have exactly the files, commands and messages of a first founding, so no rule in
the node can tell the two apart. Only a founding step of its own could, and that would break every released way to start a cluster,
including a restore under the old credentials. The second world has another id, so the two exchange nothing.

## Tests

`founders_whose_disks_were_replaced_in_turn_do_not_found_a_moved_shard_again` and
`four_blank_founders_found_nothing_while_the_others_are_away_or_once_they_are_back` in `crates/sim/tests/stories/folders.rs`, and
`a_drained_founder_refuses_to_start_on_an_empty_folder` in `crates/cli/tests/worlds.rs`. What remains is marked there.

## Cost

- Availability: a new world serves nothing until all its founders are up. Before, the shards whose four members were up served.
- Format: the log's files are version 2, with a `World` record. Earlier programs refuse them by name.
- Protocol: four bytes on each frame between nodes, and two messages at a founding.

An independent review upgraded a world of 62b93f0 with joiners while two disks were replaced, which held. It found that blank founders enter the world of one folder that
was not emptied, and then wait until all are emptied again. Their log now says so.

With the fix taken out, both stories fail, and so does the simulator's `upkeep` checker on seed 9300183 with eight nodes.
