# Bug 363: joiners on empty folders could not start while the directory waited for them

## How it showed

Two joiners that kept copies of the directory were started on empty folders. They logged `cannot join yet` for ever, and none of their shards served again, though two other nodes held everything.

## Cause

A joiner with no folder asked the directory for its id, and for the revoked tokens. The directory had no owner until those very nodes had said that their copies were lost ([bug 10](10-two-empty-disks.md)).
The simulator hands a joiner its id and its map, so no seed could show it.

If the other two had restarted as well, in a cluster of four or five machines, they were also too few to bear out each other's maps, and gave none to anyone ([bug 4](04-earlier-worlds-folder.md)).

## Fix

- A joiner that its seed's map lists takes its id from there (`server`'s `membership.rs`). That includes one that is being drained, since a shard may wait for it. It then leaves as any drained node does.
- It no longer fetches the revoked tokens. Like any node, it checks no token until its peers have given it the list.
- Clients are given a map once one other machine has agreed with it for 40 s, while no peer has differed and no stranger is about. Tokens still need as many machines as before.
- A joiner shows a token of its own. With the gateways' it was given a doubted map on its seed's host, which could be an earlier world's.

## Tests

`two_joiners_come_back_on_empty_folders_while_the_directory_waits_for_them` in `crates/cli/tests/membership.rs`, `a_client_is_not_given_the_map_of_an_earlier_worlds_folder` in
`crates/cli/tests/worlds.rs`, and `two_machines_that_restart_alone_give_out_their_map_in_the_end` in `crates/sim/tests/stories/folders.rs`.

On real processes, two emptied joiners were ready after 6 s, and after 38 to 48 s if the other nodes had restarted too. One that was being drained let its shards serve again and left. Before, it was refused.

## Cost

The wire has one request less. Two machines that both have an earlier world's folders give out its map, if no node of the later one is heard for 40 s.

## Independent review

On real processes, two emptied joiners and two restarted founders were whole after 47 s, in a new world and in one of 62b93f0. A revoked token was tried at every node meanwhile, and never taken.
A joiner that was being drained started on an empty folder, and left with 0. By reading, one that takes a drained node's id from a seed with an old map exits as drained, and must be emptied again.

Two faults were found. The rule of 40 s let an earlier world's map spread ([bug 364](364-two-earlier-folders-spread-their-map.md)), and it does not help
if the two maps differ in a world with no id ([bug 366](366-two-machines-with-different-maps.md)).
