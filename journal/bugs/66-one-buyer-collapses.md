# Bug 66: one buyer in many trades collapsed, and a large trade starved

**How it showed.** One buyer made 10,000 to 100,000 purchases a second at a thousand stalls. Under 62b93f0 nearly all timed out. After a first fix, up to a fifth still did
on a busy machine, and other buyers got `overloaded`. Apart from that, a large trade that found its items reserved by small ones never got its turn.

## Causes and fixes

An object has room for 1,024 holds. A trade that must wait only asks again after a pause, and nothing ordered or counted those that did.

| Cause | Fix |
|---|---|
| In a lasting flood, the first 1,024 asks of every 50 ms were told to wait. Each then had the same small chance as a newcomer, so some lost for 2 s | Past 1,024 asks in 250 ms none may wait, until a whole 250 ms has had fewer (`owner/scarcity.rs`) |
| Each `Prepare` added up all of the buyer's holds. In a profile that was about half of the buyer's node, which was saturated. It held up the node's other objects, and its shards told their clients to hold back | `owner/hold_sums.rs` keeps the sums. One is used only for the very holds that it was made of |
| Nothing admits a `Prepare`, so the whole flood reached that one node, and more with each new ask | A shard that has had such a refusal refuses its own trades with that object for 50 ms |
| Newer small trades kept taking what came free for a large one | Each object remembers its oldest waiting trade, and newer ones leave enough for it. That begins once every trade from before it has its verdict |

A queue of all waiting trades at the object was not built. It would have to outlive failovers on both sides, or be rebuilt by the same asking.

The first floods in the simulator showed no timeouts, because they were too strong. It takes a small excess that lasts, so that few asks are refused and many wait.

## Tests

In `crates/sim/tests/stories/scarcity.rs`. `no_trade_waits_out_its_time_in_a_lasting_flood` had 42 timeouts in 9,000 trades, and `most_of_a_flood_is_refused_before_it_reaches_the_buyers_node`
saw 34,526 prepares for 24,000. The simulator charges nothing for adding up holds, so the sums have only a test that they are right.

An independent review tried a script's large trade behind small ones, as buyer and as seller and through crashes. All 16 cases held on three seeds, and 62b93f0 fails them all.

## On real processes

The first load was rerun twice, with a development build, and with five nodes and the driver on four cores of a busy machine. Items were conserved.

| Purchases a second | Timeouts before | After | Other buyers' errors before, of 3,000 | After |
|---|---|---|---|---|
| 10,000 | 1,408 | 0 | 166 | 0 |
| 40,000 | 7,591 | 0 | 991 | 0 and 6 |
| 100,000 | 644 | 0 | 2,102 | 390 and 1,732 |
| 5,000 to 30,000, with 40 ms between nodes | Up to 12,639 | 0 | Up to 1,409 | 0 |

At 100,000 those cores are too few whoever buys. The same load spread over 99 buyers got 1,564 of the others refused, since a busy shard holds back a client, and one driver sends both streams.

A release build on 24 shared cores, at a load average of about 70, had no timeouts either. The other buyers got `overloaded` 241 times at 40,000, 1,664 times at 100,000, and 109 times at 30,000 with 40 ms.
On five cores, buyers who came over HTTP instead, and so as another client, had no error in 510 purchases at 40,000 and in 234 at 100,000.

A later run told the one buyer's share from that of the load itself. It used a release build of 95ec63b, with five nodes and the drivers on four cores of a busy machine, once for each figure.
No purchase timed out. These are the other buyers' refusals, of about 3,000:

| The flood's purchases a second | One buyer, and one client for both | 99 buyers, and one client | One buyer, and a client for the others |
|---|---|---|---|
| 10,000 and 40,000 | 0 | 0 | 0 |
| 15,000 and 30,000, with 40 ms between nodes | 0 | 0 | 0 |
| 100,000 | 1,391 | 409 | 52 |

So the others are refused only at a rate that those cores cannot serve whoever buys, and mostly through the rate that a busy shard gives their client. Below that, the one buyer's excess is refused alone: 112,298 times at 30,000 with 40 ms.
At 100,000 the one buyer still makes it worse. Only 13,000 of its purchases a second were served, against 85,000 for 99 buyers, and 39,500 when it asked for 40,000. That was not traced.
No small fix is known for the others' refusals there. A shard gives its rate to a client, and not to a buyer, so it would have to count each avatar's refused trades before it admits an event.

## Cost

- A burst that leaves over a few hundred trades with one object waiting is refused sooner, and so are a shard's other trades with that object for 50 ms.
- Small trades wait for a round trip or two behind a large one. If a server fails just then, they wait longer: [bug 310](310-small-trades-wait-behind-a-large-one.md).

**Independent review of the sums.** A hold's number is its revision, holds keep their order and never change, so a count and a last number do name one set of holds. No sum can pass 2^53.
Thirty seeds made 51,528 trades of three kinds with one object that was nearly out of each, through crashes, pauses and splits. Every inventory was what the answers said.
