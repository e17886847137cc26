# Refusing work under overload

## The problem

At three times its peak, a cluster should refuse the excess at once and still do 80% of its peak. A creator's queue
refused requests once its oldest had waited 100 ms. That was enough at three times the peak within the latency limits,
which is barely overload. Three times all that the cluster can answer showed three faults.

| Load | Peak | Offered | Answered | What went wrong |
|---|---|---|---|---|
| `many-scripts`: 20,000 creators | About 90,000 | 300,000 | 2 | No one queue was long, so every request that was let in waited past its deadline |
| The standard mix, five nodes on two cores | About 200,000 | 600,000 | 143,000 and 156,000 | Refusing took a quarter of the time |
| One creator's slow events, in the simulator | | | | Under 256 of them are no long queue, but take seconds, so they timed out |

All rates are a second, on one 8-core AMD EPYC virtual machine, without link-time optimisation. Its speed drifts: the same
build answered 176,000 and then 138,000 two minutes later. Only differences that alternating runs repeat mean much.

## Overload that is spread over creators

It shows only in how long a round of the queues takes. Refusing by that is simple. The work was in keeping greedy creators
from making the round long for everyone else.

| Option | Result |
|---|---|
| One round, which refuses by the wait of its first queue | One creator adds only one turn to it. But in the simulator a door beside 200 greedy creators waited 404 ms, with the limit off. With it on, the door would be refused as they are. |
| A fair rate for each creator | Not built. At 15 requests a second for each, it takes seconds to know a rate. |
| **Two rounds: creators whose last work fitted in one turn, and the others** | The door is answered within 30 ms. `many-scripts` at 300,000 went from 2 to 43,000. |

The heavy round gets no more time than the light one took, and one turn for each queue. A fixed half for each was the first
idea, and would give a single greedy creator half the shard. A new creator starts as heavy. Otherwise 20,000 creators with slow
handlers would each be let in once, and that alone is half a minute of work.

**A guest could still make the round long**, by sending to thousands of other creators' objects. In the story, one of them then
waited 920 ms. Refusing guests first was rejected, since honest calls between creators would starve under any overload. A
guest now has turns at eight hosts at a time, and its other lines wait without an error.

A shard's turn at the core used to be one queue's. A shard of small creators would get microseconds for each half millisecond
that a greedy neighbour got, so its turn now lasts half a millisecond however many queues share it.

A queue also counts as long when its usual works would take 250 ms, which covers the few slow events.

## What a refusal costs

A profile at 600,000 put 12% of the time in loading requests' data into the cache, mostly for requests that were then refused,
and 5% in searching sessions' outcomes. The search came from a promise. If a refusal's answer is lost, the client resends the
request to the next owner, which must not run it after a later one. So each refusal had a record, which was logged when a later
request to its object was.

| Option | The mix at 600,000 to 650,000 | `many-scripts` at 300,000, with rounds | Hot stall at 200,000 to 240,000 |
|---|---|---|---|
| A record for each refusal | 143,000, 156,000 | 43,000 | 55,000, 61,000 |
| The same, with no search, and with data loaded when a request's turn is near (3ca25ad) | 138,000 to 176,000, four runs | 45,000 to 64,000 | 69,000 to 74,000 |
| **One number for each session (fc7b72f)** | 158,000 to 205,000, four runs | 75,000 | 80,000 |

The owner now remembers only the number of the last request that it shed, and logs it before the session's next change. A plain
event or write at or below that number that has no record has had no effect, so any owner may refuse it. The number is logged as
an ordinary outcome, which leaves the format alone. The price is that a failover under overload also refuses the requests that
were queued. Requests with a key, and so all of HTTP, still take the slower way.

The last row flatters it. Three alternating pairs of the old build (8699105) and of 93bec10 gave:

| Load | Offered | Before | After |
|---|---|---|---|
| The mix | 210,000 | 203,000, 191,000, 160,000 | 180,000, 191,000, 175,000 |
| | 630,000 | 116,000, 130,000, 111,000 | 163,000, 131,000, 137,000 |
| Hot stall | 70,000 | 66,000, 71,000, 58,000 | 69,000, 67,000, 68,000 |
| | 210,000 | 66,000, 58,000, 47,000 | 67,000, 51,000, 56,000 |
| Hot stall at 40 ms | 50,000 | 50,000, 50,000, 49,000 | 50,000, 47,000, 40,000 |
| | 150,000 | 55,000, 48,000, 53,000 | 58,000, 49,000, 46,000 |
| `many-scripts` | 90,000 | 90,000, 95,000, 87,000 | 73,000, 68,000, 48,000 |
| | 270,000 | 0, 0, 0 | 61,000, 52,000, 54,000 |

So the hot stall gained nothing that this machine can show. Near saturation the new build was worse. It also gave scripts only
1 ms in a step, for failovers' sake, and that was then confined to the second after a takeover (4810571). With 4 ms steps,
`many-scripts` at 90,000 answered 80,000, 86,000 and 57,000 with a p99 under 141 ms. The old build beside it answered 75,000 to
78,000 with a p99 of 1.4 s. The cause of the bad run was not found. The final build has such runs too: at 270,000 it answered
85,000, 49,000 and 83,000. Loading data at admission even while refusing did not clearly help (88,000, 81,000 and 60,000, against
61,000, 73,000 and 66,000, all with 2 ms steps).

Shedding in the client would make a refusal free, and was not built. A client does not know an object's creator, so it could only
shed by shard, and one greedy creator would get everyone refused.

## Wrong guesses

- **That slow refusals came from the nodes' sockets.** A p99 of 695 ms had been seen. It came back, at 902 ms, only when the load
  driver had run out of cores and was itself 349 ms late. With two cores for the nodes and six for the driver, the same old
  build refused within 72 ms. The driver now times its refusals, beside its own lateness.
- **That a hot stall collapsed.** It always shed with `overloaded`. It loses as much at 90,000 as at 240,000, so the loss is
  probably from the thousands of suspended handlers that a full queue keeps out of the cache, and not from refusing.
- **That a shorter standing queue would win that back.** 20 ms in place of 40 gave 187,000 and 150,000 on the mix, against 158,000
  and 171,000.
- **That overload had deposed two owners**, in three `many-scripts` runs. The directory had swapped a shard of the hot node,
  as it should after a minute. The harness now says when the map changed. After one such run, with 1 ms steps, a load of 42,000
  still had 30% refused just after the swap.

Just past the peak, refusals have a p99 of about 220 ms. Those are handlers whose own call to another shard was refused, and which
had to wait through a queue and a commit to hear it.

## When the machine runs out first

On 128 nodes, the mix at three times its peak lost most of its answers, and the replica hit rate fell from 97% to 6%. No
queue was long. Every *message* was late, so watermarks missed their bounds, reads became fetches, and leases lapsed.

The grid did not cure that. It came back with 16 nodes and 4 switches on one core, whose peak is about 60,000 to 67,000
answers a second. All runs here are of the mix on 50,000 objects, on tmpfs, on a busy virtual machine and without link-time
optimisation. None had a wrong answer.

| Signal | Verdict |
|---|---|
| A limit on requests in flight | Not built. Requests that wait for a paused node would use it up, against promise 5. |
| The length of the node's own steps | Not built. It cannot see a full switch or link. |
| **How late peers' frames are, against each peer's quickest, by the median** | Built, as `intake.rs`. It sets a rate, and a refusal takes the cheap way above. |

| Rule | Offered | Answered | Hit rate | Owners deposed |
|---|---|---|---|---|
| None (`36e81ad`) | 150,000 | 8,600 | 23% | 45 |
| Late is 30 ms | 150,000 | 35,600 | 89% | 0 |
| Late is 60 ms | 180,000 | 48,300; 51,300 with faster regrowth | 92%; 88% | 5; 12 |
| Cuts in proportion to the lateness, three settings | 180,000 | 29,400 to 43,900 | 82 to 89% | 3 to 24 |
| Late is 55 ms, a deep first cut, then cuts by a root | 180,000 | 41,300; 39,700 | 87%; 88% | 4; 7 |
| The same at 45 ms | 180,000 | 44,900; 52,900 | 93%; 94% | 0; 0 |
| **The final rule (`1968f8a`), six runs of 15 or 20 s** | 210,000 | 37,700 to 56,400 | 88 to 95% | 0, 0, 0, 37, 38, 64 |
| The same on 8 nodes, whose peak is 76,000 | 240,000 | 73,400; 70,700; 76,900 | 97%; 96%; 95% | 0 |

The rule costs something near the peak: at 60,000 it refused 3 to 9% of requests, where the queues alone refused 1%. It also
refused 0.5% in one run at 20,000, and 0.03% in one at 40,000, since twenty processes on a core are sometimes that late.

**What is still bad.** With 16 nodes on the core, only one of the six final runs reached 85% of the peak. A sudden start at
three times the peak can cost owners their leases before the limit bites, which takes about 300 ms. Such a run answered under
half the peak for five seconds, and then recovered under the load. A start at 70,000 once did the same. One run lost every lease in its last
second. And when a cluster that had run at 100,000 first met 180,000, it answered only 4,000 to 9,000 over the next five
seconds, in five tries of five. In the one trace of that, a node got no frame for 2 s, and the cause was not found. Snapshots were a wrong guess: it
happened without them. Acting on a single late window would be quicker, but every stall of a machine would then refuse requests.

**Two mistakes.** Windows in which few peers were heard counted as calm, but a starved switch makes just such windows. And
lateness that outlasted one second at the least rate was taken for the network's own, though a backlog can last longer. It is now three.

## Refusing in the client

The rule above refused at the node. On 8 four-core machines that could answer 1.45 million a second, an offer of 3.6 million got
1.25 million, and the refusals' p99 was 1,049 ms: they crossed the same full switches as everything else. With 64 nodes on those
machines, 1.2 million deposed 89 owners. On one core, 16 nodes with a peak of about 55,000 answered 21,000 of 270,000.

So each shard now has a `throttle`, which tells its clients a rate. The old objection to that was that a client does not know an
object's creator. The throttle therefore acts only on what would refuse everyone alike: late frames, a full light round, or the
queue of a shard's only creator.

| Option | Verdict |
|---|---|
| Tell clients a share to drop | Not built. A client that ignored it would drive everyone else's share to nothing. |
| Have clients report what they dropped | Not built. A creator's client could lie. |
| Keep the excess waiting in the client | Not built. It serves bursts, but a standing queue there adds to every answer. A reserve for quiet clients and shards is simpler. |
| **One rate for all clients, filled like water** | Built. The shard still refuses what passes its limit by half, since a client that seldom sends never hears in time. |

| Rule | Offered | Answered | Refusals' p99 | Notes |
|---|---|---|---|---|
| At the node (`743060c`) | 3.6 million | 1.25 million | 1,049 ms | |
| In the client (`78a72b5`) | 4.2 million | 1.97 million | 19 ms | 102 ms at 1.6 million, and 197 ms in a sudden surge |
| Quick regrowth whenever there is no delay (`f462566`) | 1.7 million | 0.79 to 0.98 million | 56 to 75 ms | It overshot, and nodes made a tenth of the refusals |
| **Regrowth only to what was lately easy, and cuts to what a refusing queue takes** | 2.1 million | 0.84 to 0.91 million | 45 to 58 ms | |

Each row is another fleet of the same shape. The last two saturated at 0.71 million and the first two at 1.45, so compare only within a row.

**Mistakes.**

- With a cut by e for each 170 ms, and each peer's *first* frame in a window as its vote, the limit swung. The last frame is 50 ms fresher.
- Under a lasting throttle no frame is quick, so the standing queue became each peer's "quickest", and the delay rose by 45 ms
  every half minute. The quickest is now kept until the throttle ends.
- One stall of 130 ms made four shards refuse half of their load for 3 s, because the limit began from what the starved window had brought.
  On 64 machines, the wake of a failover cost 28,000 requests so. A load that a shard has lately taken with ease now gets a second's grace.

**The wrong reasons.** Frames that were sent before an outage ended have no vote, once in 2 s. A nearly idle client or shard has 8,192
requests in reserve, which serves the burst of 5,000 reads that a starved host used to refuse.

## Large writes

Writes of 60 KB to 8 nodes on three cores, which can take about 1,700 a second:

| Build | Answered, of 5,000 a second | Timed out, in 5 s | Owners deposed |
|---|---|---|---|
| `76422ca` | 67 | 24,417 | 50 |
| The throttle, counting each KiB as a request | 1,277 | 1,778 | 2 |
| **The client also refuses what would wait for half of its deadline (`a9e176a`)** | 1,681 | 0 | 0 |

The rest had waited in the client's own links, where no node sees them. The client's rule leaves small requests alone, as
thousands of handlers that sleep would look the same.

## Sixteen nodes on one core, again

Sixteen nodes and four switches on one core of a busy host were offered 180,000 a second for 8 s, without warning. They answer about 38,000 at best.

| Build | Answered a second | Replica hit rate | Timed out | Owners deposed |
|---|---|---|---|---|
| `76422ca`, one run | 1,200 | 7% | 691,909 | 157 |
| `013f19e` to `6c2f749`, five runs | 23,600 to 35,100 | 46 to 73% | 1,089 to 6,964 | 0 |

The collapse is gone, but the hit rate does not hold. In each run, the worst second answered only 7,000 to 16,000.

## Waiting before refusing

The rules above also refused loads that the cluster could carry: after a failover, after a stall, and on a nearly full machine, where the mix had
3.4% refused and `76422ca` 0.6%. There were four causes.

| Cause | Change |
|---|---|
| A queue refused at 100 ms, though a stall's backlog drains by itself | One that half a second would serve gets a second. A flood of four times the capacity is refused as soon as before. |
| A shard learnt its usual load only while frames were under 15 ms late. On a large or full fleet that is rare, and it then gave no grace. This was read from the code, and not traced | It learns at up to 45 ms. |
| A stall's wake looked like a surge | A surge is now a surplus over the last second, in which the stall and its wake cancel. |
| The throttle trapped a small machine. Sixteen nodes on one core carried 50,000 a second with no error, but only 24,000 of 30,000 once throttled. It stayed so for the whole run, as if its frames were 45 ms late at any load | Two periods of the beat do not count as lateness (`f67641c`). |

Lateness under the usual load now has a budget of 100 ms for a second, so a machine that is merely slow is left to the director. A surge starts the throttle before the
queues refuse. On four one-core machines, that cut the refusals that nodes made in a surge from 127,000 to 30,000, and all refusals' p99 from 133 to 33 ms, in one run each.

Six variants then ran side by side, three times, each as 16 nodes on one core that were offered 120,000 a second. The cores' speeds differed.

| Variant | Thousands answered a second | Timed out |
|---|---|---|
| The beat counts as lateness | 43, 32, 35 | 0; 1,225; 70 |
| **It does not** | 38, 41, 45 | 0; 22; 0 |
| It counts, and the limit does not fall while a long backlog shrinks | 30, 31, 37 | 1,606; 420; 1 |
| It does not count, with the same | 40, 25, 38 | 411; 8,834; 1,923 |
| It counts, and one late window starts the throttle in a surge | 35, 43, 35 | 26; 0; 676 |
| All three changes | 21, 18, 49 | 11,219; 15,744; 3 |

So it was a wrong guess that the onset's backlog drives the limit too low. With no throttle at all, such a cluster answered 19,000, and 58,824 timed out.

**The hit rate of 46 to 73% above is largely the workload's doing.** A new run at six times the rate brings three times the avatars online, all cold, and most of
their requests are refused. A cold start at 30,000 costs about four misses for each avatar, which predicts 78%. With `--surge`, which keeps the avatars, the rate holds.

**The nearly full machine, again.** Three clusters of 8 nodes ran at once on twelve cores, four times, at 130,000 a second each, which kept about eleven busy.
`76422ca` had 2.4, 0.1, 0 and 0% errors, `5ae4323` had 0.2, 0.02, 0 and 0%, and `5bedd28` had none. So this did not bring back the 3.4%, and cannot say which cause it had.
`5ae4323` also used 18% more CPU than the others. A try at 175,000 was spoilt, since all three builds' medians were one or two seconds on cores that the drivers shared.

**Drivers can hide the result.** Five of them, offering 4.3 million a second to 16 machines, ran up to 2 s late, and so did every refusal.

## Not done

- Shards share a node's time equally, so a greedy creator can take half of it from the creators of one other shard.
- A guest's line is bounded by its length, not by time.
- Overload through HTTP was not measured.
- If every link becomes far slower at once, shards refuse most requests for about five seconds before they put up with it.
- The throttle is fair among clients, and not among creators. One creator's full queue among several still refuses at the node.
