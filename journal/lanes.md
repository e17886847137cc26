# Lanes: one order for each sender

**The problem.** An object's queue starts requests in order, but a request that has to wait leaves it. Release 7cc21189 had three mechanisms for what may pass such a request, in 590 lines:
`order.rs` parked requests, `precedents.rs` undid an avatar's early turns, and `firings.rs` tracked timers. Calls and timers had no order at all. Two inputs, taken from what users of other systems have reported, showed that:

- A handler sent to an object and then called it. The call ran first whenever the send's handler had a cold read, which was 37 of 40 first visits on a real cluster, and none of the second ones.
- A timer that shut a gate passed the earlier one that opened it. Twelve timers that were due together fired as `1 10 11 12 2 …`, by the text of their ids.

**The design.** Each sender has a *lane* at each object: a client, one of its avatars, another object, or the object's timers (`schedule/lanes.rs`). Nothing takes effect while another is ahead of it there.
Avatars' events, declared calls and timers start side by side as drafts, and one that would end early is undone (`running/precedence.rs`). All else is parked until the lane is clear.

| Question | Options | Choice |
|---|---|---|
| May followers run ahead? | Parking them all is simpler, but serves one read or vote in each round trip | They run. 40 timers, of which half read an object 200 ms away, end in order within 600 ms |
| Does an undone turn keep its vote? | 7cc21189 dropped it, since the earlier event may need those items, and restarted turns in doubling batches | It keeps it until it lapses, unless the lane's first is counting items. A count would wait for that very hold |
| Who asks again after a lapse? | Only those whose votes had lapsed, or all behind a first that has lost its vote | All. The first way failed, as told below |
| How do ties among timers survive a failover? | A number in each stored timer would change the format | Timers are stored in the order of their setting, and a load numbers them again |
| Does an event that waits for the gate hold back its client? | The design said that it does | No, as told below |

**Measured.** One avatar sends events for 20 s, 80 ms from the stall, in the simulator. The figures are events served, and the rest were refused unless a count of timeouts follows.

| Events, and how many a second | 7cc21189 | Lanes |
|---|---|---|
| "Read fresh, pay" and "pay" in turn, 25 | 232 of 500 | 500 |
| The same, 100 | 214 of 2,000 | 2,000 |
| "Count, pay" and "pay" in turn, 25 | 102 of 500 | 161 |
| "Count, pay", 25 | 90 of 500 | 114 |
| The same, 100 | 70 of 2,000 | 85, and 16 timeouts |

A count of the avatar's coins must see its previous purchase, so those go one at a time under any design.

## What failed

- **Waking only the turns whose votes had lapsed.** After a fault, votes of many ages lapsed in turn, each just before its handler was first. A load of 16 events a second kept the lane standing for good.
- **Refusing only turns that were undone.** Counts never got that far: 617 of 2,000 events timed out. A newcomer is now refused before it makes a hold, which took that to none.
- **Timing every first of a lane.** It would refuse a healthy lane whose latency is over a quarter of its timeout. Only turns that were undone or ran again count towards the pace.
- **Parking the followers of "count, pay".** They then all started at once, and timeouts rose from 124 to 1,437.
- **Holding back a client behind its event at a held gate.** A game server is one client, so one stuck event stalled all its reads of that object, for 7 to 17 s in three seeds. Only a wait for a sharer holds back its reads and writes now.
- **Letting a call pass a send that waits for room,** which the design allowed. On a flooded shard 20 of 1,775 calls missed their own object's send. Holding the call back would leave paid buyers unserved,
  so the send [goes with it](waiting-letters.md). Taking all such sends filled the chain and starved other objects' calls, so a pair with over half a window of them waits in the channel.

**What is left.** A send that has failed holds up only later sends, so a write or call can pass its retries. A write passes sends that wait for a start which has itself had to wait.

**Tests.** In `crates/cli/tests/bugs`: `call-passes-send`, `timer-order` and `client-order`. Among the stories: `lines`, `order`, `steady` and `waiting_letters`.
