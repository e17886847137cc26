# Backing up a running world

**Problem.** Each shard can clone its ledger in constant time, but no two do it at the same moment. A trade has four steps on
two shards, so separate clones can show the stall paid and the buyer not yet charged. Repairing that afterwards is not
enough: the buyer's clone may also lack the earlier trade that brought the coins, and the repair would leave a negative count.

| Option | For | Against |
|---|---|---|
| Refuse new trades, wait for the open ones to end, and clone | Nothing to settle afterwards | Trades that wait on each other, and one slow shard, set the length of the pause |
| An epoch on every trade message, with a clone at the first message of a new epoch | No pause | A field and a check on the hottest path, and epochs that must survive failovers and splits |
| **Put off three kinds of message until each shard has cloned** | Nothing is logged, and a failure only means a new try | Trades wait for two rounds of requests |

Only the third was built. `crates/model/src/backup.rs` has the argument.

The first plan was to hold back the coordinator's two log effects, the verdict and its confirmation. That fails if a shard
thaws as soon as it has cloned: a thawed coordinator commits, and a participant that has not cloned yet applies the trade. So the
participant must put off `Commit` too. Working on messages also leaves the handlers' turns untouched.

A simulator test clones five shards one by one, in random order, while twelve small purses trade. We removed each of the three
delays in turn, and each time the first backup of the first seed had the wrong total:

| Not put off | Coins in the backup, of 72 |
|---|---|
| `Vote` | 68 |
| `Commit` | 101 |
| `Settled` | 69 |

**Measured** on five nodes with 1.11 million objects and 5,000 purchases a second, on a 32-core machine at a load average near 85:

| | |
|---|---|
| Three backups of 155 MB | 2.7, 3.4 and 2.5 s |
| Trades waited | 82, 89 and 28 ms |
| Purchases during them | No error. The slowest in each second took 70 to 306 ms, against 34 to 90 ms before and after |
| Restore into eight nodes | 12 s. A backup of the result had the same objects, apart from versions |

**What is left out.** The file holds objects and scripts' source, not ledgers, so it fits any cluster size and any later disk
format. Suspended handlers and their letters name shards, sessions and log positions, and would not survive that. A backup
counts them and says so.

**Not solved.** One change of owner while the clones are being read starts the whole backup again. That is rare with a few
nodes, and would be usual with 2,000. Logging the capture, so that every member keeps the clone, would mend it.
