# The owner's rooms

At ffb4cc93 `owner/` had 25,900 lines, and 62 uses of a room by one that was not above it. The aims were no such use, and
16,000 lines. The first is met. The second is missed by about 8,000.

## Why the calls pointed up

| Cause | Cure |
|---|---|
| `memory` judged pools and counts that higher rooms kept | It owns the pools, and they charge it. Unheard outcomes are measured and passed in, since a charge for each would cost every request. |
| `schedule` stood above `memory` and `callers` for the sake of five functions | Those went to `front/entrance.rs`, and the room went down to floor 1. |
| `trading` woke handlers and looked into them | It returns `News`, and `running/trades.rs` acts on that. |
| The gate and the waiters for verdicts performed requests | They return the request, and `front/waited.rs` performs it. |
| `triggers` made handlers, and ended them | It gives an event and is told how the try ended. `front/firing.rs` finds the code, which three places had done. |
| `lifecycle` was three things | Objects' creation and planned starts are `objects`, below `running`. What ends or undoes handlers is in `running`. The choice of code stays above. |
| `callers` asked `code` and `letters` to send two kinds of answer | It holds those answers itself. |

The old test saw only `Owner`'s methods, and one field for each room. It now also sees imports, every field, and methods that a
room adds to a shared type. It reads text, so a call through a local alias would still escape it.

### Options that were weighed, and not built

- **A list of news that each step drains.** It needs no return values, but it changes the order of work, so equal digests could
  no longer vouch for the change. A handler's wait would also outlive its failed trade for a while.
- **A room of waiting handlers below `trading`.** `Handler` holds a draft, its actions and its seat at the gate, so most of
  `running`'s types would have to go down with it. The price of not doing so is that `running` has 9,600 lines, 3,400 of them the gate,
  and no order inside it. A failed start ends shelved handlers, and a turn that cancels a timer ends its draft. Those circles are real,
  and now lie within that room.

## The size

| Change | Lines in `owner/` |
|---|---|
| Moved out: `request`, `sessions`, `load`, `escrow`, `backup`, `listing`, `versions`, `alarms` | About -2,900 |
| Deleted by merges, net | -83 |
| Signatures that fit one line once 46 methods were kept to their rooms | -25 |
| Added: return values, new files' imports and essays | About +680 |

Moving is no shrinking. The crate as a whole grew by about 700 lines, and by 114 of tests. An earlier estimate had the merges save
1,650 lines beside the gate's, which was a wrong guess: each copy was a few lines around rules that differ. A search for repeated runs
of four lines found three.

| Merge | State |
|---|---|
| Alarms | Timers, retries, paced watches and paused trades now use `Alarms`. They stay separate sets, since they go by three clocks. |
| Sliced scans of the objects | Four are one, `Table::scan`. |
| The runtime's own sends and objects | Three ways to post are one, and so are three ways to create. |
| Lines | Parked work already had one typed `Line`. The gate's line, a lock's, and those for verdicts and for scarce items each have another order and another waiter. Not merged. |
| Retries | Starts, deliveries and turns already shared `Backoff`, and turns `undoing.rs`. `stalls.rs` and `refusals.rs` both make calls again, by different rules. Not merged. |
| Rules for old data | Those for old handlers' turns and letters are in `running/inherited.rs`. The gate, `stalls.rs`, the keys and the budget's `is_exempt` still have their own. |

To reach 16,000, mechanisms would have to go, such as following single objects beside streams, or upgrades that linger. Each is a promise to users.

## Checks

Each of four steps left the digest of `lanternfall sim --seeds 200` as it was, from seed 500000, 510000 or 520000. Three orders
changed in ways that those seeds did not show. A retried send whose object has no code waits for the code before its lane. A sensor's
report plans an upgrade before it checks for room. A trade is noted for drafts before its standing offers are removed. Speed was not measured.
