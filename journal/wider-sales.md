# Sales for every usual purchase

[A sale](cost-of-a-purchase.md) waits for its vote as one row. At first it knew one stack for one stack, and any later call widened it into a live trade.
So a stall that told its office of each sale, as `town`'s bakery does, gained nothing. Seeds widened six sales in ten.

A purchase took 46,200 instructions by `scripts/count market`. Of those, 4,600 went on reading its terms twice: once to foresee the trade, and again in the run.

## What changed

Each gain is the fall in the function's own share of the profile, between two counts in the `quick` build. Together they took `market` from 46,226 to 41,669.

| Change | Before | After | Workload |
|---|---|---|---|
| A prelude remembers its last purchase (`script`: `bytecode/remembered.rs`) | 2,859 | 380 | `market` |
| The run reads a leg of single stacks directly (`Arguments::plain_leg`) | 1,959 | 803 | `market` |
| The plain check of a hold also covers an object with up to 15 other holds | 1,110 | 645 | `market` |
| A sale is boxed, and keeps its buyer's slot | 4,831 | 4,353 | `market` |
| A sale survives calls that cannot wait and have no use for the trade | 30,909 | 30,825 | All of `town`, with the changes above |

One request in 50 of `town` is a purchase, so each has lost 4,200 instructions. Of its 640 sales, all were widened before, and 7 are now.

**Calls.** A send, an emit, a timer, a watch, a sensor and a store's key are only noted until the turn ends, and none looks at the turn's trade. So the sale stays one row, and commits with them.
The table of `Call::traits` decides, so a new call widens the sale unless it is declared harmless. A mint, a burn, a spawn and a destroy still widen it, since each is checked against the trade's legs.

**Kinds.** Each side may have about ten kinds, and the stall may give nothing, as for a tip. Unique items stay out, since they must be described first.
So does a trade that gives change in the kind that it takes, since the stall then reserves less than it gives.

**Remembering.** A prelude notes the top-level fields that it has read, and whether it has read the arguments or the offer. If the next event has the same bytes there, the trade is the same, with the new avatar.
Any other use of the avatar's name, of the object's id or of a mint makes the reading particular, and it is not kept. A prelude keeps one reading of at most 512 bytes.
`town`'s bakery reads its price from a table that also counts its sales, so it never meets the same bytes, and follows its prelude as before.

**Deliveries.** A delivery must know whether another live trade would use up the same offer, and looked at all of the shard's. They are now listed by object and party.

**No handler.** An agreed sale meets nothing more than a plain event does, so its turn takes the same path with no `Handler` (`running/plain.rs`). It gets one only if the sale is widened, or its turn fails.
That saves 480 instructions.

## Foresight, measured again

Foresight was to go if it gained under 3% on the new path. Two clusters ran `market` at 20,000 a second, side by side on four cores of an overloaded host, from one `quick` build. In one, the engine foresaw nothing.
A purchase took 50.3 µs with foresight and 63.7 µs without, so it saves 21%, and stays. Every sale rests on it. Its other use, for trades with several legs or a mint, was not measured apart.

## What was set aside

| Idea | Why |
|---|---|
| Guess that the trade is the offer, with no prelude | A stall that has sold out would ask the buyer's shard, and so wait for a server that its handler does not need. |
| Compile a prelude into a template | It would be a second interpreter, for straight-line code only. |
| Remember each path into the state, and not whole fields | It would help the bakery only when two customers in a row want one ware. |
| Give the foreseen leg to the run, to compare with its table | The comparison costs what the direct reading does, and the direct reading also serves trades that were not foreseen. |

## Testing

The bazaar's stalls now sometimes add a bag to the fruit, and sometimes send a note and set a timer, before or instead of failing. Its checker requires that bags and notes add up.
A seeded test gives one engine 300 changing events for each of nine preludes, and requires the answers of an engine that remembers nothing.
Debug builds compare each plain check of a hold with the general one.

Forty seeds made 619 sales. Of those, 167 had several kinds or gave nothing, and 116 calls left their sale as one row.

| Planted mistake | Found by | Seed |
|---|---|---|
| The plain check of a hold ignores the object's other holds | The invariant that an object has what it holds | 13 |
| A sale of other kinds counts as its stall's usual one | The invariant on the sum of reservations | 3 |
| A sale with no vote runs with no handler | The assertion in `commit_sale` | 3 |
