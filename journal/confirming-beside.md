# Confirming beside the work

## The problem

With 40 ms between machines, a handler that read ten cold objects took 124 ms over HTTP. Before the guard against hidden pauses it took 42. The guard had put three round trips in a row:

1. The fetch.
2. Inside it, the owner's confirmation by its followers, since a reader with no tie cannot rely on the lease.
3. After it, the confirmation of the step in which the reader's node made the answer.

## The second: the reader polls the followers

| Option | Outcome |
|---|---|
| Keep a tie with every shard | Rejected. Its cost grows with the fleet. |
| Check the lease by the grid's estimate of when the fetch left | Rejected. The estimate errs early, so a deposed owner whose clock stood still would pass. |
| Ask the followers whom they follow, while asking the owner | Chosen. It needs no clock. |

The owner sends a provisional answer at once, and names the boots of the followers whose echoes would count for its own lease. So a follower that has restarted, and may have forgotten a later term, confirms nothing here either.
The owner still sends its confirmed answer afterwards. That needs no timer and no retry, and a reader that cannot reach the followers is as fast as before.
A short message in place of the second answer was rejected, since receipts could then pass the view that waits for it, and make it too old for its reader.

A cold fetch costs six small messages more for each shard and step, and a second copy of a small view. Large views, and shards whose members are changing, get only the confirmed answer.
A tie that is under four seconds old spares all of it.

## The third: an answer waits only for the step that it tells of

A hidden pause does harm only if the handler then learns something from after it. Otherwise its answer is merely late. So the node confirms the step that asks, while the fetches are on their way.

**A wrong guess:** that confirming the request's arrival is enough. The simulator's `age` check would accept that, but it is weaker than the guard was. If the node stands still with one fetch answered and another not yet delivered,
the handler sees one object from after the pause and one from long before, both as young. So an owner now says how long after the fetch left it last saved a change, by its own clock. If that is over 20 ms more than the reader's clock has counted, the step in which the answer came
must be confirmed, as before. The same holds for a view that a stream brings, for the time, and after any call but a read.

That span begins at the grid's estimate, which errs early, so here it errs on the safe side: a busy shard, reached over a link that has been silent for seconds, costs two round trips. It rests on one other clock, where a confirmation rests on two. If the owner's machine stood still too, it has saved nothing since, unless its reign began afterwards.

## Result

Five nodes on one host, with `--rtt-ms 40`. Loops and `read_all` took turns, after rests of 0.3 or 9 s.

| Way | 55f7dd3a | Now |
|---|---|---|
| HTTP on the owner's machine, eight requests | 87, and seven of 124 to 129 ms | 44 to 48 ms |
| The library, by `plain-loop --rate 5`, whose own way takes another 40 ms: p50, p99 | 126, 182 | 83, 87 |

The two halves were not timed alone on real processes. In `crates/sim/tests/stories/cold_reads.rs`, a reader whose polls are lost takes two round trips, so each half saves one.
