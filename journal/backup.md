# Backing up a running world

**Problem.** Each shard can clone its ledger in constant time, but no two do it at the same moment. A trade has four
steps on two shards, so separate clones can show the stall paid and the buyer not yet charged. Repairing that afterwards
is not enough: the buyer's clone may also lack the earlier trade that brought the coins, and the repair would leave a
negative count.

| Option | For | Against |
|---|---|---|
| Refuse new trades, wait for the open ones to end, and clone | Nothing to settle afterwards | Trades that wait on each other, and one slow shard, set the length of the pause |
| An epoch on every trade message, with a clone at the first message of a new epoch | No pause | A field and a check on the hottest path, and epochs that must survive failovers and splits |
| **Put off three kinds of message until each shard has cloned** | Nothing is logged, and a failure only means a new try | Trades wait for two rounds of requests |

Only the third was built. `crates/model/src/backup/mod.rs` has the argument.

The first plan was to hold back the coordinator's two log effects, the verdict and its confirmation. That fails if a
shard thaws as soon as it has cloned: a thawed coordinator commits, and a participant that has not cloned yet applies
the trade. So the participant must put off `Commit` too. Working on messages also leaves the handlers' turns untouched.

A simulator test clones five shards one by one, in random order, while twelve small purses trade. We removed each of the
three delays in turn, and each time the first backup of the first seed had the wrong total:

| Not put off | Coins in the backup, of 72 |
|---|---|
| `Vote` | 68 |
| `Commit` | 101 |
| `Settled` | 69 |

**Measured** on five nodes with 1.11 million objects and 5,000 purchases a second, on a 32-core machine at a load
average near 85:

| | |
|---|---|
| Three backups of 155 MB | 2.7, 3.4 and 2.5 s |
| Trades waited | 82, 89 and 28 ms |
| Purchases during them | No error. The slowest in each second took 70 to 306 ms, against 34 to 90 ms before and after |
| Restore into eight nodes | 12 s. A backup of the result had the same objects, apart from versions |

## Work that is under way

The first version saved only objects, scripts, timers and watches, and counted what it left out. That broke three things
that a creator or an operator relies on. A send on its way was lost, and one made just after its sender's capture could
be in the receiver's capture and then be made again. A handler between two trades never made the second, and a timer
that sets itself again after a wait stopped for good. And a keyed mint that was sent again after a restore minted twice.

The file must fit any cluster size, but letters and handlers name shards, sessions and log positions.

| Question | Rejected, by reasoning | Chosen |
|---|---|---|
| Which sends are undelivered? | Waiting for every outbox to empty, which a busy world never does | The freeze also puts off `Letters`, `Receipts` and `Retired`. A send in an outbox is undelivered unless a capture has its outcome. |
| What of a write or call on its way? | Posting it again and joining it to its callee's handler, which needs old and new letter numbers matched across shards | It raises `timeout`, which already means "at most once". A retry under a key finds the outcome, because keys are kept. |
| How does nothing run until the world is whole? | A flag on the shard, which a failover or a split would lose unless the ledger's format changed | The object gets an `_init` timer that never comes due. That already keeps events waiting, through a failover too. |
| Which ledger is captured? | The one that runs ahead, as before. It keeps no handlers or sessions. | The saved one, so a restored shard starts as a new owner would |

Stories in `crates/sim/tests/stories/restore.rs` restore five nodes into seven, with an owner's crash at a random point
of the restore. With `Letters` or `Receipts` not put off, the story of numbered sends fails on its first seed. `Retired`
is put off by reasoning alone. The figures above are from before this change. After it, 30,000 objects, each with a key,
a timer and a handler asleep under a lock, went from five nodes to seven on one busy machine in a debug build: 0.2 s to
back up 20 MB and 2.8 s to restore. Each handler then sent once, and the keyed load, sent again, got its first outcomes.

**Found on the way.** All of an object's timers went in one request, so an object with over 512 KiB of timers' arguments
made its backup impossible to restore. And a restored handler that went on to call `world.watch` stopped its node,
because the shard had the handler's code but not yet the script's; the simulator's seeds found that. A dormant object
with 10,000 sends waiting refused, as overload, the very request that would have started it.

**Not solved.** One change of owner while the clones are being read starts the whole backup again. That is rare with a
few nodes, and would be usual with 2,000. Logging the capture, so that every member keeps the clone, would mend it. That [has since been built](logged-cut.md).

## Leaving nothing out

A handler of over 440 KiB did not fit in a restore's request, so the backup left it out, counted it, and exited 0. An
escrow that had read nine 55 KB objects and taken a buyer's coins was such a handler, and the restored buyer had neither
coins nor goods. We then went through the ledger field by field, and through the file's encoding, for others of the kind.

| Lost or changed | Now |
|---|---|
| Large handlers | Any request of a restore may go in pieces, so there is no size limit left to meet |
| Writes and calls on their way. Their handlers were told `timeout`, and an escrow that delivers by a call never delivered | They are posted again and answered |
| Transfer history | It is kept, with a row for each hold that the backup settles |
| A revocation that the taker's own map had yet to hear of | The list comes from the directory's capture |
| In a half-restored cluster, a dormant object was saved as one whose `_init` was still to run | The backup fails |

We also suspected that JSON would change the last digit of fractions. It changed none of 200, since the gateway turns on
`serde_json`'s `float_roundtrip` for the whole program. A test now holds that.

**Pieces are not logged.** Logging them needs a table in the ledger, and so a new snapshot format, for something that lives
a few milliseconds. A new owner refuses the rest, and the restore sends that request again from its first piece.

**Joining a call's two ends** was rejected above because letter numbers change. An idempotency key does it with no new
mechanism. The backup gives every write and call a key. Its receiver is restored with that key, on the saved outcome or on
the handler that is still running, and the letter that is posted again finds it as any retry would. The key includes the
backup's random number, since sessions and letter numbers recur in a restored world that is backed up in turn.
