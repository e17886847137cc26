# One rule for sending again

**Problem.** The core took any message for lost if its answer was late. Fetches, subscriptions, letters, prepares, votes,
commits and reports each had a timer, of 100 to 300 ms or the next report, and each also probed the shard's four members.
So an owner that was only slow got everything again, which made it slower. On 128 nodes, probes and fetches had raised
messages from 1,200 to 8,700 a second for each node ([scale-runs.md](runs/scale-runs.md)). `36e81ad` is the last commit before the
trades' timers went, and `50ebe29` has them all.

The grid delivers in order or reports a reset. That is not enough alone: a message that arrives is still lost if the reign
ends, if the receiver is not the owner, or if the owner has no room. And nothing tells of a dead node promptly.

| Question | Rejected, on paper | Chosen |
|---|---|---|
| How is a loss tied to its messages? | A list for each shard, which every answer must update | Losses are numbered, and a sender notes the count. A time would not do: a step can learn of a new owner between two sendings. |
| Who looks? | A timer for each shard. At 8,000 shards nearly each message would start its own. | One pass over all that is unanswered, every 50 ms and at once after a loss. There is only as much of that as the rate times the latency. |
| What does silence cause? | A slower resend, which still piles onto a paused owner | Only a probe. The owner's *answer* causes the resend, so it gets nothing twice until it is serving again. |
| How long is silence? | 100 ms, as before. Every waiting node then probes a dead machine's members during their election. | 500 ms, which a failover and its multicast news beat. A node that only guesses the owner, having just started, keeps 100 ms. |
| Where does an answer go? | By the answerer's route. If that is stale, a refusal is swallowed, and the old timers hid it. | To the node that asked |

**What it gave**, in `stories/quiet.rs`: a read, a call and a purchase that wait 1.5 s for a stalled owner send three
messages in all. After a power cut, all three are answered within 450 ms with no probe from their node. With the news
dropped, they are answered within 700 ms. The traffic of a real failover at scale was not measured before and after.

**What it costs.** A node that misses the news of a failover now waits 500 ms to ask, not 100. A cluster that starts
announces every shard to every node, which is 8,000 small frames for each of 2,000. A letter that a full owner refuses
used to be dropped in silence, and now draws a reply, since nothing else would bring it back for 500 ms.
