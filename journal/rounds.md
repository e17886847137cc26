# Rounds: one message for all of a peer's logs

## The problem

Each entry cost twelve messages: three each of `Append`, `Appended`, `Beat` and `Echo`. They shared packets, but raft-rs built, routed and judged each one. [Tuning that path](cost-of-the-log.md) had moved nothing.
An idle shard also cost its node a heartbeat to each follower and a dozen chores on every tick. Shards are about to split by load, so there will be many idle ones.

## The design

A node sends each peer a *series* of numbered rounds. A follower *joins* it once it has been sent the whole log, and keeps up. Its entries are then parts of rounds, and go to the store without passing through raft-rs.
One answer says which round has been heard, and which is on disk. It renews the lease of every group in the series and visits none, since a lease is worked out when it is asked for.

Safety rests on one rule: **an answer speaks for every group that has joined, unless it lists the group as having left.** The list is repeated until the owner's `Leave` has come, so any answer may be lost or overtaken.

| What happens | What follows |
|---|---|
| A new term, a stuck disk or a lost proof at the follower | That group leaves, and takes the series' promise with it |
| A change of members, an entry over 4 MiB, a handover | The owner takes the group out |
| A round is missing | The series ends. Each group probes, and joins a new one at a later tick. |
| The peer's clock contradicts its earlier answers, or its echoes are 500 ms behind another's | Each group's guard against hidden pauses judges that answer as before, and only then does it count |
| The peer is 1,024 rounds behind | The series ends, and the groups' windows and rations pace it |

So Raft's own messages stay. They are the only way through anything unusual, and all that format 8 has.

A group with nothing to do is *quiescent*. No timer visits it, and its share of the node's sums is kept in one total. Input for it wakes it. So does a silent series, or trouble that may make its node hand over.

## Options

| Option | Verdict |
|---|---|
| Each side hashes its set of groups, and an echo counts if the two agree | Every join that is under way is a disagreement, and a real one does not say which group |
| Any follower that leaves ends the whole series | A wave of handovers would cost its square in messages |
| A follower ends a silent series by itself | Each hiccup would throw away the entries under way. It only wakes its groups. |
| Rounds that come out of order wait for the missing one | The grid never reorders without a reset. The log's simulator does, and so tries the way back very often. |
| An entry's place is implied by the series | An owner that is set back with its memory could then put another entry there. A part has its index. |

## What it gains

These are instructions for each request, from `scripts/count`. The log's part is all that is spent inside calls to it, with the coding of its messages. Both columns are one build, in format 8 and in format 9.

| Load | The log, without rounds | With | All, without | With |
|---|---|---|---|---|
| `world` | 3,550 | 1,780 | 22,370 | 20,700 |
| `town` | 3,710 | 1,950 | 30,800 | 29,080 |
| `market` | 3,570 | 2,400 | 41,790 | 40,950 |

Half of what is left in `market` goes by the byte: 550 for the checksum of each record, and about as much for copies. No other function of the log takes over 140.

In the log's simulator, a hundred idle groups send as many bytes as four, and none is awake. Four real nodes, idle, on a very busy host, used this many ms of CPU a second each, in one run side by side:

| Shards that each node owns | Before | After |
|---|---|---|
| 4 | 12.5 | 14.8 |
| 64 | 39.1 | 28.3 |

So a further idle shard costs half of what it did. The rest is outside the log: each step still visits every owner, and the placement check asks for every group's status. The later build has other changes too.

## What went wrong

- A follower that was set back with its memory answered for an earlier round, and that answer was taken for a late one. The series then never ended. A broken series now ends at any answer.
- At first only a follower that had caught up could join. A new group's followers refused, and were probed while their owner failed. Any follower with a proof now joins, and the owner waits until it has kept up for two ticks.
- A doubt about the clocks first ended the series, and so did any answer that was 500 ms late. On overloaded machines every answer is, and each end sent all entries under way again. Bursts were served 40% slower, which four stories noticed.
- Answers to rounds are so short that the fuzzer garbled both bytes of a frame's format into a valid pair, which stopped the node. A frame that names a format more than one past the build's is now ignored.
- Three stories had passed by a millisecond or two, and failed when rounds shifted their timing. The causes were older. A new owner probed a voter whose log it knew to be shorter, which cost a failover a round trip. A new copy waited for a tick to be put on the roll. Both are mended.

## Checks

`crates/log/tests/log/rounds.rs` has the stories. `lanternfall sim` prints how often each way was taken.

100 seeds from 8100000 held. They had 13,707 joins, 295,187 entries in rounds, 299 refusals, 1,347 gaps, 328 doubts about clocks and 319,005 quiescent spells. So did 150 seeds from 8000000 of each of the log's own seeded tests.

| Planted mistake | Found by |
|---|---|
| The owner ignores the list of those that have left | Its story, and the random faults within ten seeds |
| A round counts as synced one frame early | Its story |
| The series does not compare clocks | Its story |
| A silent series wakes no follower | Half the seeds of `whatever_ails_one_node…` in `random.rs` |
| The owner takes the longest lease, whichever was promised | A third of them |

The other random faults give every shard entries at once, so none is quiescent beside a busy one. That test and one more in `random.rs` let shards take turns.
