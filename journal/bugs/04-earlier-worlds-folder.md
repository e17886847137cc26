# Bug 04: one folder from before a restore deleted the healthy nodes' copies

## How it showed

A world was restored on the same hosts under the same credentials. One node then started with its earlier folder, and the other
three deleted up to all of their copies. The earlier map spread too, and switches that had not been restarted gave it to every client.

## Cause

Nothing named a world, and seats, terms and map versions all start again at 1. Any message to a higher seat ended a copy, and so did
any membership that claimed to have removed it. A switch kept the highest version that it had ever seen.

## Fix

- Every frame between nodes names its world ([bug 3](03-shard-founded-again.md)), and one from another is dropped unread. That
  covers the log, maps, reigns, letters and trades at once, which an id for each shard would not. Both sides log it. A node exits with
  an error if all the other members of one of its shards are of another world.
- A switch keeps a map for each world that has a node attached, and follows the first (`grid`'s `worlds.rs`).
- A node whose log is lost forgets its saved map, since nothing then says which world that is of. A joiner asks a seed for another.
- Released folders all count as one world, so the log is more careful too. Only the first copy for a later seat ends the earlier one,
  and that is sent only to the disk that a committed change has seated. A removal is not believed from a disk that is known not to be its
  node's, nor from anyone but the owner while there is one.

An independent review showed that an earlier world's joiner is refused too. It also left one folder full when founding a new world: the blank founders
joined that world and waited, with no word of why. Their log now says so, and what to do.

That left the map. It still spread between two worlds that releases founded, and a client that met the stranger's switch before the node exited kept its map. Now a saved map is
doubted until others bear it out (`world`'s `node/map_proof.rs`):

- Neither the node nor its switch gives a doubted map to a client, and a switch prefers any map that is not doubted.
- In a world with no id, it goes to no peer either, takes no changes, and is borne out only by the very same map, compared by digest. A newer one replaces it whole.
- The director has every map first. A node whose map is later than the director's, or differs at the same version, is a stranger and exits.

Giving such worlds an id later was rejected: a folder that lacks it may as well be a member that was down during the upgrade. A stranger whose map is the older one is treated as a replaced disk.

## Tests

`a_folder_from_an_earlier_world_is_refused_by_name_and_harms_nothing` and `an_earlier_worlds_map_does_not_spread_in_a_world_that_a_release_founded` in `crates/sim/tests/stories/folders.rs`,
`switches_that_outlive_a_world_serve_the_next_ones_map`, `a_client_is_not_given_the_map_of_an_earlier_worlds_folder` and `a_joiner_whose_log_is_lost_does_not_bring_an_earlier_worlds_map` in `crates/cli/tests/worlds.rs`, and
`a_disk_from_another_world_with_the_same_id_ends_no_copy` in `crates/log/tests/log/worlds.rs`.

## Cost

That of bug 3. A switch whose nodes have all left no longer keeps a newer map than they bring back.

A new binary client cannot start from a machine whose nodes have just started, until one has been vouched for. If all have, and the directory is down, that takes 40 s. In a world with no id,
nodes that all restart with different maps wait for the director. A joiner whose log is damaged needs a seed.

An independent review started an earlier world's joiner beside a restored world. It exited by name, harmed nothing, and joined again with an empty folder.

With frames from other worlds let in again, the simulator's `upkeep` checker fails on seed 40.

## Independent review

Two folders of an earlier world, beside one node of the later one, do not bear each other out, with an id or without (`two_folders_from_an_earlier_world_do_not_bear_each_other_out_beside_the_later_one`).
Two faults were found, and mended with [bug 363](363-emptied-joiners-wait-for-the-directory.md). A joiner on its seed's host passed for that machine's gateway, and so was given a doubted map.
And two machines of four that had restarted doubted their map for ever.
A world of 62b93f0 whose map had changed was upgraded while all its hosts changed address, and no node took itself for a stranger.
