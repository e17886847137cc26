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

## The third: a shortcut that failed

c63cfba6 also let an answer wait only for the step that it tells of. That has been removed. Its reasoning was as follows.

A hidden pause does harm only if the handler then learns something from after it. Otherwise its answer is merely late. So the node confirms the step that asks, while the fetches are on their way.

**A wrong guess:** that confirming the request's arrival is enough. The simulator's `age` check would accept that, but it is weaker than the guard was. If the node stands still with one fetch answered and another not yet delivered,
the handler sees one object from after the pause and one from long before, both as young. So an owner now says how long after the fetch left it last saved a change, by its own clock. If that is over 20 ms more than the reader's clock has counted, the step in which the answer came
must be confirmed, as before. The same holds for a view that a stream brings, for the time, and after any call but a read.

That span begins at the grid's estimate, which errs early, so here it errs on the safe side: a busy shard, reached over a link that has been silent for seconds, costs two round trips. It rests on one other clock, where a confirmation rests on two. If the owner's machine stood still too, it has saved nothing since, unless its reign began afterwards.

### Why it failed

The grid's estimate errs early only while the reader's clock runs, since a frame's age is counted on that clock. A fetch that is lost before a hidden pause, and sent again after it, is dated late by the length of the pause.
So a view from after the pause passed as prompt, and the answer left unconfirmed.

After a hidden pause of 280 ms in the simulator, an answer showed one object from after the pause and another 260 ms stale. That happened in 11 of 16 runs in which the grid resent the fetch, and the reader had no tie and heard no follower.
It happened in none of 48 with ties. The story is `a_fetch_that_is_sent_again_after_a_hidden_pause_does_not_mix_old_and_new`. The earlier story held its fetch back and delivered it itself, so it missed the grid's resend.

Naming the case as an exception in the promises was rejected, since a right answer comes before speed. An answer again waits until the step that made it is confirmed, as at 55f7dd3a. The polls stay, since they need no clock.

### Why one round trip cannot keep the guard

The guard says that every view was within its bound *in true time* when the handler used it, even if this node's clock has stood still. Let a wire take *w*, and take a run with no fault:

| Time | What happens |
|---|---|
| 0 | The request comes, and the node sends whatever it likes. |
| *w* | Owners and followers hear of it, and answer. |
| 2*w* | The answers arrive. The handler runs, and its result leaves. |

Now take a second run, in which the machine and its clock stand still for a second, just after those answers have arrived. The objects change meanwhile, and whatever is sent to the machine in that second is
lost or late. The node has the same input and the same clock in both runs, so it sends the same result, and in the second its views are a second old. No tie, stamp or poll helps, since all of them were made
before the pause. Only a message that leaves *after* the handler has run can be compared with a clock that has not stood still, and it needs a wire to reach one.

Someone must then act on that comparison before the client believes the result:

| Who compares | Time in all, beyond the client's own way | Verdict |
|---|---|---|
| Two followers, which tell the node | 4*w* | Today's |
| Two followers, which tell the client | 3*w* for a client that is a wire from all three; 4*w* for one beside the node, as every HTTP caller's gateway may be | Not built. It is 60 ms at best, so it misses 55 too, and every cold answer would take three ways. |
| The client, by its own clock | 2*w* | Weaker. A gateway shares the node's clock, and a library's machine may stand still with it. |

The other way out is to promise less: that the views were young at *some* one moment during the request. The second run is then only a late answer. The shortcut above aimed at that, and needs each owner
to date its view against the reader's clock through one neighbour, where the guard has two witnesses. So cold reads keep their two round trips.

## Result

Five nodes on one host, with `--rtt-ms 40`. Loops and `read_all` took turns, after rests of 0.3 or 9 s.

| Way | 55f7dd3a | c63cfba6, with the shortcut |
|---|---|---|
| HTTP on the owner's machine, eight requests | 87, and seven of 124 to 129 ms | 44 to 48 ms |
| The library, by `plain-loop --rate 5`, whose own way takes another 40 ms: p50, p99 | 126, 182 | 83, 87 |

The polls alone were not timed on real processes. In `crates/sim/tests/stories/cold_reads.rs`, ten cold reads now take two round trips, or 80 ms. A reader whose polls are lost takes three, as at 55f7dd3a.
