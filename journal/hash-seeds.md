# Hashes that strangers can aim at

## The problem

Every table had one fixed seed, so that the simulator could repeat a run. A creator who chose ids that collide under it
deposed owners 131 times. Luau's hash of strings has no seed at all: on a real cluster, one `world.read_all` of eight
states, each with 4,500 colliding strings, held a node for 493 ms, and one event's arguments held it for 32 ms.

## Our own tables

| Option | Outcome |
|---|---|
| `foldhash`'s own random state | Not used. It draws on addresses and the time, not on the operating system, and the simulator could not replace it. |
| One secret seed for a process | Not built. Any table that shows its order would then give away every other. |
| A seed for each table, from a sequence that the simulator restarts | The first draft. The simulator caches compiled scripts, and compiling makes a table, so a run would have depended on the runs before it in its thread. |
| The same, but the simulator sets one seed at each of its events | Chosen. A table that only some runs make changes nothing. |

Two nodes' tables now iterate in different orders in the simulator too, so a dependence on order would fail a seed. None
did. Two users did rely on all maps hashing alike: the client's marks of what it has read, and the load driver's digest.
Nothing stored holds a hash of this kind, since snapshots list entries and loading inserts them again.

## Luau's strings

| Option | Outcome |
|---|---|
| Seed Luau's hash | It needs a fork. Luau's own flag for a salted table salts the finished 32-bit hash, and strings with equal hashes are easy to make: four stages of three-letter blocks gave 88,128. |
| Read the clock more often while decoding | A reading counts for 1.5 ms at most, so that a paused process fails no script. Long chains would still be undercharged, and the simulator has no clock. |
| Refuse a string whose chain is long | VMs are shared, so one creator could fill the bucket of another's key and shut it out. |
| Charge for the chain that each string and key met | Chosen. Chains of 16 or fewer are free, so honest work is charged what it was. |

The same two attacks now end with `limit`, and the longest turn was 5.2 ms, in a development build. Looking at the chains
costs 0.4% more instructions for a purchase and 4% for ten reads (14,424 to 14,485, and 47,768 to 49,696, in the engine alone
and without LTO).

The kind had three more members. `string.split` makes all its pieces in one step, and so does a loop's sorted copy of
its keys. And Luau makes all of a script's constants as it loads, on every node and with no meter, so those are tried at deploy.

A script that keeps strangers' text as keys can still be made to fail with `limit`, by about a thousand colliding ones.
They could fill its 64 KiB just as well.
