# The log's part of a turn

## The question

A node's turn cost about 750 µs however little it carried, against a floor of 170. One group for each node had measured 0.85 to 0.95 of the CPU. So we supposed that sixteen Raft groups were each polled, and each sent
their own messages. **That guess was wrong.** A step already visits only the groups that had input, and one message already carries all the groups of a pair of nodes.

These are shares of all server CPU, on the standard mix at 200,000 events a second, with eight nodes on four machines.

| Part | Share |
|---|---|
| The log's code, raft-rs and checksums, without the allocator | 6.6% |
| Of that, the largest function | 0.6% |
| The kernel's workers that start each write | 3.6 to 4.3% |

In the largest functions the time is in single loads, at the ends of a group's lists. Scripts run between any two of its steps, so those have left the caches.

## What was tried

The host was busy, and answers for each core varied by 20% between like runs. So the table gives the log's share of a profile, and all CPU as a multiple of the engine's, which none of the changes touches.

| Change | The log's share, % | All CPU | Kept |
|---|---|---|---|
| Fewer cold reads: the last term and index kept inline, entries packed in blocks and freed in batches, heartbeats that skip raft-rs | 6.6, 6.4, 6.7, 6.0, 6.6 before; 5.9, 6.5, 6.3, 6.1, 6.0 after | 8.19, 8.41, 8.05, 8.08 before; 8.57, 8.52, 7.78, 8.14 after | No |
| On top of that, prefetching a message's groups | 5.9 before; 5.7 after | Not measured | No |
| One message for each peer in a beat, where one is sealed after the turn and one after the write | 6.3, 6.5 before; 6.2, 6.0 after | 8.29, 8.54 before; 8.37, 8.52 after | No |
| The same for all of a node's output | 6.5, 6.4 | 8.34, 8.68 | No |

None moved the total, and each added code. The workers stay for the reason in [writing-the-log.md](writing-the-log.md): a write that the core starts itself can block it.

Two designs were not built. Sending to the spare follower only now and then would save up to a third of the followers' work, but a stall of another follower would then delay commits, against promise 5.
One Raft group for each node could save only a part of the 6.6% here. The rest of what it measured must be in the owners, which have their own work for each shard.
