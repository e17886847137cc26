# The trade protocol

**Problem.** A purchase moves items between two shards, all or nothing. A lock on the stall for a 40 ms round trip would
allow 25 sales a second, and the goal is 50,000.

**Choice.** Two-phase commit with reserved quantities. The script's shard coordinates and logs nothing until the verdict.
The buyer's shard logs a hold. A purchase is three log effects for the trade (hold, commit and release; [a fourth](settlements.md) is now shared), of which
the client waits for two.

The alternatives below were rejected by reasoning about histories, not built. The histories are tests in
`crates/sim/tests/stories/trades.rs`.

| Question | Rejected | Chosen |
|---|---|---|
| How does a hold's owner learn a lost verdict? | A separate question message. It can overtake the vote and be told "aborted" for a trade that then commits. | It repeats its vote. The question and the vote are one message, so they cannot race. |
| What stops a late `Prepare` and a resent `Commit` from applying twice? | Remembering settled trades, which needs an expiry that is safe under pauses of any length | Each hold has a number, the vote carries it, and the verdict names it. A second hold has another number, and is aborted. |
| Who waits when items are reserved? | A queue of prepares at the participant, which needs its own deduplication, expiry and failover | The participant answers `Busy`, and the coordinator asks again after 2 to 40 ms. It is not fair among waiters, but it keeps no state. |
| What breaks a cycle of swaps? | Timeouts | The younger trade releases its side and takes a new id. Only a coordinator's reservation can be part of a cycle, since a hold never waits. |
| When is a client's transfer answered? | At the verdict, with a version for the receiver that was guessed in advance | Once the receiver has applied it, so that `to_version` is the version a read shows. That costs an HTTP transfer one more commit. |

**Waiting is not fair.** In 2 of 75,000 dense simulator seeds, a trade timed out while others kept taking the same scarce
coins: in one, 119 holds were granted in the run. Letting the oldest waiter claim its items would end that, but a claim behind a
failed node's hold would stop trades that could go on, against promise 5. We did not build it. The same seeds showed that an
object remembered the oldest priority that it had ever reserved under, so even the oldest live trade gave way. That is fixed.

**Held items and replicas.** The starting design streams each reservation and freezes that item's age. We stream only
*which* items are held. A read of a held item goes to the owner, which answers when the holds that it had on arrival
are decided. Later holds cannot matter, because they were made after the read began. A buyer who is always buying is
therefore still readable, at the price of a round trip.

**A wrong guess.** Scripts at first read neighbours in their own shard from the ledger that runs ahead, on the theory
that the gate hides the difference. The simulator's first seeds showed two failures: a later fresh read from another
shard could get an older version than the script had seen, and a stall could miss its own finished trade with a
neighbour. Neighbours now read saved state (commit c287d59).

**An offer outlived its object.** An offer names its maker by id. A script could make an offer to an accomplice that sleeps,
destroy itself, and have the accomplice take the items of whichever creator's object got that id next; a story in `remade.rs`
moved five coins that way. `Prepare` now carries the offer's creator, and the participant checks it. The object's life would
be stricter, but a suspended handler's saved event does not hold it, and a creator gains nothing by spending its own items.
