# Bug 56: any creator could make any avatar unreadable

A script gave an avatar one coin just as 400 of its own slow handlers woke. Reads and counts of the avatar timed out for up to 20 s.

**Cause.** A trade that had its vote kept its hold until its handler's turn came, and that waits in its creator's own queue.

**Fix.** A vote that has not been taken within 250 ms lapses (`owner/trades.rs`). The hold is aborted and asked for again, and the second
vote goes to the head of the queue. A trade whose time ran out meanwhile raises `timeout`. Honouring only the script's timeout was not enough,
since a script may ask for a minute. With 150 ms, an ordinary purchase beside a read lost its vote on 40 ms links.

An independent review found that this timed out a healthy trade beside a slow read in `world.all`. While another branch reads, each lapse now gives the trade 2 s more.

**Test.** `crates/sim/tests/stories/votes.rs`.

**Cost.** One more round trip and hold for a trade whose handler is kept waiting that long.

A later review found one vote that never lapsed: [bug 338](338-vote-given-back-never-lapses.md).
