# The city

The standard mix has tiny objects, a few scripts, one creator, two clients and no watches, and the runtime had been tuned on it. `workloads/city` has the shape that creators would give a world.
[The manual](../docs/testing.md#the-city) says what is in it.

## The numbers

The design gives the counts of objects, avatars, scripts, creators, timers and watches for each server. It leaves these open.

| Choice | Reason |
|---|---|
| Four nodes have four times one node's scripts, and each of those runs in one region | Most creators build in one place. A third of the families run bestsellers instead, which every shard uses. |
| Scripts are put together from 30 families, 7 ways to work out a number, 5 ways to write a line, and 14 further handlers | A cache by hash or by skeleton must gain only what it would in a real world. A test requires that no two scripts are equal once their first comment and their digits are removed. |
| The driver works each script's number and line out again | Otherwise a store of code could give an object another script of its family, and no check would see it. A test makes that mistake. |
| Each lever and crier has one follower, and each performer five | A sum over the world then shows that every follower has caught up, whichever driver audits it. `counted_in` takes a table for this. |
| One request in 200 gives an idle timer something to do | A runtime that stopped running such timers would otherwise pass. |
| An avatar is never on its object's node, and neither is a cold read | With four nodes a quarter would be, and with 2,000 none. A quarter of the watches do stay within a node, because objects may not depend on the map. |
| Handlers that wait twice go to 99 regions by Zipf 0.99 | At 40,000 events a second, the busiest object then gets 150 a second. |
| Creators' scripts call avatars, and only the operator's write to them | A write needs the same creator on both sides. |

It has no frames, regions' streams, mints, sleeping handlers, HTTP or tokens of creators. The operator deploys in each creator's name.

## `--creators`

Giving every creator a copy of each script would change the number of scripts along with the number of creators, and the two have different costs. So the driver keeps the scripts and changes only owners.
It cannot know from outside which objects must share a creator, so it leaves alone every script whose source has `world.write`, `world.mint` or `world.burn`.
