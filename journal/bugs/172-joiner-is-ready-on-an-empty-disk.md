# Bug 172: nodes that had joined were ready at once on empty disks

## How it showed

In seed 9217258, disks were replaced one machine at a time. Nodes 8 and 9, which had joined, each said ready within 20 ms of starting empty, so node 10 was
emptied too. Two shards had all three among their four members. With one copy left they could elect no owner, which is why node 10 never became ready. The first
guess, that nothing was lost and that node 10's wait was another fault, was wrong. In seed 10006694 a joiner was ready as soon, while a shard had two copies on one machine.
In seeds 10016271 and 10020726, four nodes were emptied within 120 ms. All four seeds pass now.

Real joiners did not show it in 20 starts on loopback, with empty folders and with old ones, alone and beside other nodes. Nothing but the order of two messages kept them from it.

## Cause

A node was ready once it served all that its own map gave it. A joiner's first map gives it nothing. The simulator restarts an emptied joiner with that map. A real
one asks a seed, but a real old folder has such a map too.

A node whose map is current can be counted on as well, by a shard that the map has moved away and that has not finished moving. It learnt so only from the owner's next heartbeat.

## Fix

- A node already waited until the director, or nodes on several other machines, had vouched for its revoked tokens. Their answers now name their maps, and count only
  once the node has one as new (`world`'s `node/map_proof.rs`).
- It then listens for 500 ms for groups that count on it, unless its world is only being founded.

Asking the director alone was rejected. With the directory down, a load balancer would drop every node that restarts. A node that the director's side cannot reach is
given no new copy, so the map of its own side names all that it must have.

## Tests

`a_joiner_is_not_ready_on_an_old_map`, with an empty disk and an old one, and `an_emptied_node_is_not_ready_before_the_groups_that_count_on_it_have_been_heard`, in
`crates/sim/tests/stories/folders.rs`. They replace the pinned seed.

## Cost

A start or a join is ready up to 500 ms later. A node that has missed a map checks no token until it has that map. The answer is two numbers longer.

## Independent review

The harness replaced every disk in turn under load, twice, in a cluster of five founders that two nodes joined, and once on four machines of two nodes. Nothing was lost. Nor did
`upkeep` fail when about 350 seeds were all made to end with it. Two joiners that were emptied at once could not start at all: [bug 363](363-emptied-joiners-wait-for-the-directory.md).
