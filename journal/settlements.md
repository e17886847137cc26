# Settling verdicts by one number

**Problem.** A purchase cost 47 µs against [a floor](cost-and-floor.md) of 9 to 13. Each had a fourth message and a fourth log record only so that its coordinator could forget the verdict,
and three entries in a list of resends. One buyer could make no more than about 15,000 purchases a second at 40 ms. A prototype that numbered trades for each pair of shards, on a separate path
for events and with no resends, had cost 0.67.

**Choice.** A hold already has a number that only rises through failovers and splits: its shard's revision. Every 200 ms a participant tells each coordinator the number below which none of their holds is left.
That stays true once it is saved, so the message needs no order and no reign. A verdict is the participant's slot and that number. It is sent once, since a participant votes until it has heard.

| Option, judged by reasoning | Why not |
|---|---|
| A counter for each pair of shards | It must be logged, divided at splits, and invented for the holds that releases stored |
| One number for all of a participant's coordinators | One failed coordinator would keep every other's verdicts |
| The coordinator asks | In a large cluster a pair rarely has two trades in 200 ms, so that doubles the messages. It asks only after 800 ms. |
| One record for each settlement | Each would walk all verdicts, which for a hot stall grows with the square of the cluster |

A client's transfer keeps an acknowledgement of its own, since its answer has the receiver's version. Releases' stored verdicts settle in that way too.

Making or releasing a hold used to walk or move all of its object's holds. Now only a repeated `Prepare` searches, and a hold that a duplicated one makes is aborted. The limit rose from 1,024 to 8,192.

## Results

Eight nodes on four machines shared eight cores of a saturated host, with no LTO. Figures are µs of server CPU, one for each alternating run.

| Load | Before | After | What lies between |
|---|---|---|---|
| `market --rate 80000` | 49.3, 47.3 | 46.1, 47.5 | This change, the table of chores and the first step of the handlers' rebuild |
| The same | 51.1, 47.1 | 29.1, 36.8 | Everything from 55f7dd3a, with a longer beat, new tables and Luau's nursery. The p99 was 50 and 58 ms, from 82 and 75. |
| Only writes and calls, 60,000 a second | 57.8, 67.6 | 48.5, 58.5 | Receipts load their letters and handlers together, and a letter is sized three times, not nine. The new beat and tables came between too. |

**By itself the change gained 0 to 6%, which is within the noise.** We expected more. The profile is flat: copying takes 8% of a node and allocation 6%, and no other function of ours has 1.5%.
The prototype's gain must have come mostly from the handler's records, which it skipped. The letters' own gain was not measured apart.

| Load | 55f7dd3a | Now |
|---|---|---|
| One buyer makes 50,400 purchases a second and others 5,600, at 40 ms | 19,776 answered, and 65% errors | All answered in both runs, with a p99 of 208 and 164 ms |
| `hot-stall --rate 150000` | 76,881 answered | 79,316, so that goal is missed by half |

The one buyer's load is `market` with nine requests in ten given to one avatar, who has enough coins. A hot stall is bounded by its owner's core, at about 13 µs for each sale, and that profile is as flat.

**Not built.** Letters keep their rows. A receiver already forgets their outcomes by one number. A write's or call's receipt carries a result, and ends its letter in the handler's own record.
Only sends could share a receipt and a record.

**Tests.** `stories/settlements.rs` drops a third of the commits through failovers, splits and repeated settlements. It passed 60 seeds, and fails if a settlement ignores open holds.
