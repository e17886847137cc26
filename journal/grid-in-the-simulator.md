# The grid in the simulator

**Problem.** The simulator used to lose, repeat and reorder single frames, and its stories force one unlucky message at a
time. The grid does none of that: it hides most trouble, and loses frames only in bulk, after seconds, with a reset. With
only the real grid between nodes, the core's handling of a reset would be met a few times in a run, and never between
two chosen messages. With only a model of the contract, the grid's own logic would meet no real traffic.

**So there are two layers.** Real switches and uplinks run over pipes that delay, stall and break. Where a station
delivers, a second layer can lose, hold, repeat or delay one frame, and gives the resets that the contract promises. That layer
could have stood at the sender. At the receiver it needs no marker to keep a reset in order, and can treat each receiver of a
multicast differently. Only this way was built. In 1,000 seeds the second layer lost 549,000 frames and brought 154,000 late,
and the grid itself left 38,000 gaps.

The second layer also keeps the meaning of `sim.cut` and `sim.slow` in creators' tests. On the links, a cut would have cut the
test's own client off too.

## The contract's checker

Each frame carries a serial number and the true time of its stamp. The checker judges every arrival, and at the end
requires that each lost frame's two ends were told. Ten bugs were planted, one at a time, and seeds were run from 1.

| Planted | First failing seed | Checker |
|---|---|---|
| A packet's stamps count from its arrival | 1 | `contract` |
| An echo leaves no margin for drift | 2 | `contract` |
| A receiver ignores that bundles were given up | 16 | `contract` |
| A sender gives up without telling its nodes | 17 | `contract` |
| A restart is noticed in one class only | 22 | `contract` |
| A node's restart is not announced | 2 | `contract` |
| A client links to one machine | 21 | `isolation` |
| A client does not resend after a reset | 2 | `follows` |
| A view from before a reset counts as an answer | 54 | `follows` |
| Bundles take one path until a timeout | **None in 500**, and then 343 | `isolation` |

The last was hidden because a new channel uses every path for two seconds, and the victim failed within those. Most such
runs now let their channels settle first.

`isolation` allowed a step ten link delays. It now allows twelve, since a client's request crosses the grid too, and twice
that where there are hops.

## What it found

| Bug | How often | Fixed in |
|---|---|---|
| What a client sent before its first link opened waited 100 ms for a timeout | 3 seeds in 200 | `8171ed5` |
| Frames for a node that the sender's map did not yet name vanished with no reset | 4 in 800 | `d0c1cf3` |
| A client that had given up on a paused switch got old frames, and then a gap with no reset | 1 in 3,000 | `149cffb` |
| A client's last report could wait twice its time | 7 in 24, on 72 nodes | `a91b46d` |

Three alarms were the simulator's own. The checker called a frame lost that a restarted switch was sent again. The second
layer let a late frame pass its own delayed reset, which looked like a wrong age: nothing checks that layer against the
contract. And a machine failed alone while the directory was still moving two members of one shard off it.

Two stories had dropped everything on its way to a client. The client now keeps requests back from an owner that seems
silent, so their later requests were never sent, and a third probably passed without testing anything. They now drop
only answers, or put the reset off.

## The cost

A seed took about 0.13 s of CPU, and takes about 0.3 s, with larger clusters. A virtual hour in a creator's test went from 1.6 s
to 6.6 s. With all of its nodes on one machine it takes 4.3 s. The first figure is from a build with link-time optimization, and
the others are not.
