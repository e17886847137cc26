# Bug 366: two machines with different maps give none to emptied joiners

**Fixed** once [`found`](../founding.md) has given the world its id. Found by an independent review of bug 363. Nothing is lost, and an operator can end the wait. 62b93f0 does not recover from two empty disks at all.

## How it showed

A world that 62b93f0 had founded had four machines, two of them joiners. All were killed, both joiners' folders were emptied, and one of the other two had an older `map` file.
The cluster was not ready 75 s later. It is what is left of [bug 363](363-emptied-joiners-wait-for-the-directory.md).

## Cause

Worlds that releases founded have no id, so two machines whose maps differ cannot tell whether they are of one world. They wait for the director, which waits for the joiners,
which wait for a map. A founder on an empty folder has only the founding map, so it differed in the same way, and made the others withdraw a map that they agreed on.

## Fix

In a world with no id, a founder that started on an empty folder says nothing of maps until its own has been borne out or replaced (`world`'s `node/map_proof.rs`). So it counts as if it were down, which costs nothing more.

## What was considered for the rest

The later map could be given out all the same. But a folder from before a restore usually has the later one, and its clients would keep it ([bug 4](04-earlier-worlds-folder.md)).

The log could bear the two out, since their copies seat each other's disks. But a stranger is seated too, as a replaced disk, and keeps its map ([bug 430](430-a-strangers-map-splits-a-shard.md)).
The older map could be given out instead. Then two joiners would agree with one stranger, and make its map count. Each trades this wait for a risk of lost objects, so none was built, and no fix is left to try.

An operator who knows that both are of one world stops them, and copies the newer `map` file over the older. The cluster was then whole after 47 s.

## Tests

`a_founder_on_an_empty_folder_does_not_dispute_the_map_of_two_machines_of_a_release` failed before the fix.
`two_machines_of_a_release_that_restart_alone_with_different_maps_give_out_the_later` in `crates/sim/tests/stories/folders.rs` is marked as expected to fail.
