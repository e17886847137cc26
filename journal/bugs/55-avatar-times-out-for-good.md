# Bug 55: after one slow event or failover, all of an avatar's purchases timed out for good

A client bought for one avatar 25 times a second, with 40 ms between nodes. After one event of 0.6 s, every later purchase timed out,
for as long as the load lasted.

**Cause.** A turn that ends before its avatar's earlier one is undone, and loses its vote. Only the first of those was woken, so each
took a round trip alone. Every newcomer ended early and joined them, and nothing refused anyone.

**Fix** (`owner/precedents.rs`).

- Undone turns that need a round trip start again together, in batches of twice as many as have ended since the last batch.
- One that needs none runs at the head of its queue, before later ones take their votes.
- A line of 8 or more refuses newcomers as `overloaded` if they would spend over a quarter of their time in it. At a half, one in
  twelve still timed out, because the pace of a batch swings.
- Those that joined before any pace was known are refused from the back once it is. Without that, on slower links a line filled, timed out, emptied and filled again.

Waking all undone turns each time mends the first case too. But where slow and quick events alternate, they keep passing each other,
and all would run again for each one that ends. Hence the batches, and the refusal.

**Test.** `crates/sim/tests/stories/steady.rs` keeps four loads going through a slow event and through the failover of either side.

**Cost.** While the load stays above one event for each round trip, newcomers may still run twice and take two round trips.

An independent review tried seven loads at three rates, through a slow event, failovers, a cut and a slow link. None timed out for good, but two loads
that were served in full before the fault stay partly refused after it: see [bug 200](200-avatar-stays-refused.md).
