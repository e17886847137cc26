# Letters wait, and new work is refused

**The problem.** A stall takes a coin and calls a depot, whose region is offered 10,000 events a second and serves about 1,000. The depot's queue refused the call as it
refused clients. With 7cc21189, 7 of 225 buyers paid, got `partial` and received nothing. A send already waited in its outbox, but a write or call did not.

| Option | Judgement |
|---|---|
| Let every letter wait in its outbox, as a send does | A one-line trial passed the input. But the letter then competes with clients every 50 ms, and loses as often as they do. It leaves the outbox when its call times out, so the buyer is still unserved. It also holds up the whole channel |
| Take every letter | Nothing bounds the queue when letters are the load, since a timeout frees the sender |
| **Take it within its creator's share, and tell the sender** | Chosen |

**The rule.** A write or call skips the checks of lateness that clients meet. It is bounded by its creator's share: that creator's own queue, or its line of 8,192 at another
creator. Past that it stays in its outbox, and the chain that already let calls pass sends lets others pass it. A call back is always taken, since the requests that fill the
share may be waiting for its caller.

Clients alone keep a long queue near 100 ms. So when a letter finds a wait of 200 ms, or no share, its sender gets `LetterWaits`. Until that letter ends, the sender's shard
refuses the same creator's writes and calls to that object, but only in handlers that can still be undone. The buyer gets `overloaded` and keeps the coin.

Refusing by object alone would miss calls that are spread over a thousand depots. Refusing for the whole channel would let one slow stranger stop a creator's calls to a shard.
So it goes by object, and for the whole channel once 64 objects are crowded.

**Measured,** on four shared cores with the dev profile, in three runs of that load: 189, 188 and 163 purchases, each paid and delivered, and none refused.

**What is left.** The signal takes a round trip, so a burst that is posted sooner is all taken, and its last calls can time out. They still apply. A call that waits in its outbox
until it times out is not made. Either way the error says `had_effect`. A callee can also still be refused by its object's line, its key's quota or the memory budget.

**A wrong guess.** The first test counted a payment in the stall's state before each call. Under the old claims each such caller first asked its callee a question, and the answers
let thousands of calls go at once, so 4,534 of 8,000 timed out. That was the burst above.

**Tests.** `stories/waiting_letters.rs`.
