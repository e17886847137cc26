# Bug 364: two folders of an earlier world proved their map to each other

## How it showed

It was found by reading the fix of [bug 363](363-emptied-joiners-wait-for-the-directory.md), which caused it. In the simulator, nine nodes lost power in a world that a release
had founded. Two came back first, on folders from before a restore. The other seven started a minute later, and took the earlier world's map. That is [bug 4](04-earlier-worlds-folder.md) again.

In a world with an id the map did not spread, but the two went on giving it to clients after they had heard the later world.

## Cause

One other machine that had agreed for 40 s proved a map for good. The joiners of bug 363 need only be given it as clients.

## Fix

Such a map is only *seconded* (`world`'s `node/map_proof.rs`). Clients are given it until a peer differs or a stranger is heard. In a world with no id it still goes to no peer,
and the director's word still stops the node.

## Tests

`two_folders_from_an_earlier_world_that_were_up_first_do_not_spread_their_map` and `two_folders_from_an_earlier_world_withdraw_their_map_once_the_later_one_is_heard` in
`crates/sim/tests/stories/folders.rs`.

## Cost

None in format or time.

## Independent review

In the simulator, one or two earlier folders and the later world's five to nine nodes started in 40 random orders, up to 50 s apart. No map spread by the rule of 40 s. In two runs it spread
by a rescue, which also lost data ([bug 367](367-two-earlier-folders-rescue-a-shard.md)).

In 24 runs, two nodes of a true world started alone and the rest followed one by one. All gave out their maps in the end. But in a world with no id, a founder on an empty folder makes the two
withdraw theirs meanwhile ([bug 366](366-two-machines-with-different-maps.md)).
