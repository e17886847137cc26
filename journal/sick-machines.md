# Sick machines

## The problem

A study of 7cc21189 found two machines that kept their shards. One's packets left 270 ms late, so each lease was over before its echo came, and it served nothing while `/readyz` answered 200.
The other's syncs took 350 ms, and its median change 560 ms. Only silence or a single sync of 450 ms moved a shard, and `status` named neither cause.

## The options

| Option | Outcome |
|---|---|
| Step down after a second with no lease, and hand over after six with an unsteady disk | The study's trial passed both inputs. It is two rules, is too slow for the disk, and lets a sick heir win a failover. |
| Report both to the director, which [lends shards](slow-machines.md) | Not built. The director may be the sick one, and its reports come every 2 s or more. |
| Have an owner compare its commits with a successor's probe | Not built. A node that owns nothing would not know how it is. |
| **Each node times its own syncs and round trips, and compares them with its peers'** | Chosen (`crates/log/src/vitals.rs`) |

A follower writes and exchanges messages as an owner does. So the figure does not improve just because the shards have left, which is what would make it flap.

A node compares its *median* of the last second with the *worst* of its middle peer. When all slow down together, the others' worst rises first, so no one is sick even for a moment.
Round trips ride in each message's header. Members that have nothing else to say greet each other about twice a second.

## What went wrong on the way

- The limit began at 100 ms, and a story with one node 100 ms away then failed. It is now 125 ms, the round trip past which a lease can lapse between heartbeats.
- The calm before shards return doubled only if the node had been steady. One slow write always came first, so it never doubled, and a disk that was slow every ten seconds moved its shard each time.
- An unrelated test showed that an owner which is restarted at once stands at the same moment as its heir, and won 6 of 30 such races. A member that has just started now stands one place later.
- In a story that overloads every machine, one node's syncs seemed to take 150 ms because its core was late to notice their ends. It handed its shard to a node that was as full, and requests timed out.
  A node that is behind with its work now tells its peers a worst delay to match, so that it takes more to be sick beside it. Of ten phases of that story four had failed, and now none does.

## Results

Five real nodes took 80 requests a second, on three busy cores. No request failed, and `status` named the machine and the cause. The study's two inputs pass too. Each cell has a run with the first limit, and one with the final rule.

| Longest wait of requests that began in each half second, ms | First | Second | Third |
|---|---|---|---|
| Packets leave 270 ms late | 1,030; 1,192 | 628; 702 | 86; 175 |
| Syncs take 350 ms | 791; 643 | 205; 176 | 55; 18 |

## Limits

- A zone that is over 125 ms from two others, which are near each other, counts as sick for good and owns nothing.
- A disk that writes for under half of each second shows no sickness.
- Beside overloaded peers, a node can be slower than a lease and still not count as sick.
- With two sick members of four, every quorum has one, and no move helps.

The tests are `sick.rs` in the log's tests and in the stories.
