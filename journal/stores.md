# Keyed stores

## The problem

State is one packed value of 64 KiB, so a quest giver was full at 1,389 players. A store must hold a million keys, change one
for about the price of a field, give its top ten in under 1 ms, and follow the rules of turns. It lives in the ledger, which the
core clones for every snapshot, backup and split, so a clone must cost nothing too.

## The data structure

A million keys such as `player-123456` with random scores, on one core of a shared machine, in a throw-away program. Each
range is two runs.

| | Change a score | Top ten | Clone | Slowest insert | Memory |
|---|---|---|---|---|---|
| A hash map, scanned for the top | 0.3 µs | 17-18 ms | 38-88 ms | 29-34 ms, to grow | 220 MB |
| Two of the standard B-trees, by key and by score | 2.0-2.2 µs | 1.9 µs | 103-273 ms | 0.6 ms | 149 MB |
| **Two persistent B-trees (`imbl`)** | 3.1-3.2 µs, and 7.5 just after a clone | 19-230 µs | 0.3 µs | 5.4 ms | 170 MB |

The hash map fails the top ten and cannot page. The ledger's own `Table` would mend its clone, but not those. The standard trees
are the quickest that keep order, but each snapshot would stop every object of the node for a tenth of a second. So we pay 1 µs
more for a change. The persistent trees' top ten is a mean of only 20 calls, and their slowest insert is one sample; neither
outlier was explained. On a cluster a whole request for the top ten costs 12 µs.

Every number is ranked, whether or not the script ever asks for a top. An index built at the first `top` would stop the core for
as long as a load takes.

Encoding the million takes 60-100 ms for 19 MB, and decoding 230-480 ms. Neither runs on the core. Freeing takes 35 ms, which
did, so a deleted object's large stores now go to the thread that frees ledgers.

## Turns

A `set` is an action, like a send. That gave it undoing, the limits of a turn, its sender's place in line and a second check of
the quota after a pause, with no new path through the owner. The engine keeps the turn's own changes and lays them over the
host's answers, which go into the notes, so a replay needs no store.

A paused turn is checked by asking its questions again. Versions for each key would cost memory for every key and miss a key that
appears inside a page. Asking again also spares a turn that read the top ten when only the thousandth place has moved. Asking cannot be
preempted, so past about 5,000 entries (6 ms) any change to the object outdates the turn instead.

Two rules differ from those of state:

- A table from `get` stays live across waits. See below.
- A list does not renew what `get` has read. Otherwise "get my score, wait, show the top ten, set my score" would lose an
  update exactly for the best players.

A change raises the object's version. So a reader waits for the commit as it does for a field, and a watcher learns that there is
something new. The price is that followers are sent an unchanged state.

## Live tables

At first `get` returned a copy, so `players:get(id).gold += 1` was silently dropped, while the same line on `self.state` worked.

| Option | Why not |
|---|---|
| Freeze the copy | An error is better than silence, but "get, edit, set" is how released scripts change a table |
| Live until the turn ends, then frozen, as in state | "Get, call, edit, set" was allowed, and would always fail |
| A table given to `set` becomes live too | A loop that reuses one table for many keys would set them all alike |
| **Live until the key is set to another value, or got in a later turn** | Chosen |

Each live table is encoded again at every wait and at the end, and a difference becomes an ordinary `set`. So the owner has no new path.
The price is that a page of tables is encoded once more, even if it was only read. A table from an earlier turn is saved only if
its key is unchanged. Inside a table, the trace that guards state guards stores too.

## The quota

A million scores count as 175 MiB, and a creator had 64. Raising that one number would also allow four times the timers and
watches, which a new owner must set up before it serves. Stores have 256 MiB of their own.

## On a cluster

Five nodes and the driver on three shared cores, with a release build without LTO.

| `scripts/measure leaderboard --rate 40000` | CPU of all servers for a request | p99 |
|---|---|---|
| Change a score among a million | 20.6 and 21.1 µs | 14 and 17 ms |
| Change a field of the same object | 13.1 and 13.1 µs | 9.5 ms |
| The top ten | 11.8 µs | 8.9 ms, with the driver's batching |

A score costs 1.6 times a field. About 3 µs of the difference is the trees. We did not profile the rest; the longer log entries
bring on more snapshots, and each holds the whole store.

`examples/leaderboard.luau` with a million players, one HTTP request at a time from Python:

| | Median | p99 |
|---|---|---|
| Submit a score | 1.22 ms | 5.2 ms |
| Write a field | 1.22 ms | 2.4 ms |
| The top ten, as an event | 0.42 ms | 0.66 ms |
| The same, around a backup that took 0.8 s | 0.43 ms | 1.26 ms, and 5.9 at worst |

A restore took 3.6 s. After its owner was killed the board answered again in 0.96 s, since the new owner must first build the
trees, and the shard's other objects wait as long. All million scores were right after both.

## The standard mix

Our first version cost the mix 2.6%: medians of 21,400 answers a core-second against 22,000, over eight runs each whose ranges
overlap (18,900-23,000 and 20,200-22,800). The reply to a read of a store had made every outcome 56 bytes in place of 40, and is now
boxed. With that, the simulator's `cost` example under callgrind runs 0.2% more instructions than before stores for a key check,
0.3% for a move, 0.4% for a purchase and 0.7% for a door. Five more alternating runs of the mix each then showed no cost: a median
of 22,600 (21,100-23,200) against 22,300 (21,100-23,500). All were at 30,000 requests a second on 200,000 objects.

## The checker

`stores` caught each of seven planted bugs by seed 15: no second run after a pause, no check for lost updates, a top that renews
a `get`, a split that drops stores, a read that does not wait for the commit, a load that loses a rank, and a restore that skips
a key.
