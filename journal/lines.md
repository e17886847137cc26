# Who waits behind a paused handler

[Lanes](lanes.md) have since replaced this.

**Problem.** A turn that paused with changes made all of its client's later requests to the object wait. One game server
speaks for thousands of players, so one player whose avatar was on a lost shard stopped a door for all of them: a healthy
player's touch waited 304 ms behind one for a paused node, and timed out at 20 s behind twelve. A script's plain write timed out
behind its own sends (seeds 1959 and 9210288). The `isolation` checker had been loosened to excuse both.

| Option | Verdict |
|---|---|
| One line for each client and object, as in 76422ca | Breaks promise 5, as above |
| No lines | A player's "sit, stand" could end seated whenever the first read was cold |
| A line for each avatar, and one for each sender of sends | Chosen. Order matters where one person caused both events |
| Also one line for events with no avatar | A game server that names its players in `args` would still stop them all |

A burn or delete still heads a line for its whole client. Two lines that each held some of one avatar's events could let
them go in the wrong order, so a burn that begins to wait moves its client's avatar lines into its own.

**The checkers.** `isolation` has lost both excuses. `order` lets a client's request be passed only if some handler of its
object that can wait was under way at the time, and never by the same avatar's event. Two in three simulated events now have an avatar.

## Deadlines

**Problem.** An owner did not know when its client gave up. A stall that got more purchases than it could make never
refused one, and went on charging buyers long after they had timed out.

| Question | Choice | Why |
|---|---|---|
| What does the request carry? | The time left at each sending | A moment on the shard's clock would be up to 30 s off, since clients never extrapolate it. The owner's deadline is later than the client's by one trip. |
| What is the answer? | `timeout`, with the key left free | It is what the client has already reported. A saved error would make the resend under that key fail for a day. |
| HTTP moves a slow request to another session after 1 s | The first try names the whole time, and a resend that joins it extends that | Otherwise every HTTP request would lose its place after a second |
| A handler that sleeps? | It is not dropped | `world.sleep(5000)` before closing a door works in 76422ca with the default 2 s, and is no backlog |
| A script's write or call? | It is not dropped | It is an effect of its handler, which may already have taken payment |
| How are waiting handlers found? | A look before each turn, and a sweep when the earliest deadline has passed | An ordered set would cost every purchase an insertion and a removal |

**Result** (`0165eb9`). Five real nodes, 20 ms apart, on one busy host. For 10 s, 200 purchases a second went to a stall
whose price follows its count, so that each sale outdates all the others. One run of each; the new build also has claims.

| | 76422ca | Now |
|---|---|---|
| Refused as `overloaded` | 0 | 1,695 |
| Timed out | 1,951 | 0 |
| Handlers still waiting once every buyer had its answer | 1,750 | 0 |
| Sold in the next 6 s | 133 | None left to sell to |
| A new buyer then | 504 | 200 |

**A mistake.** The first sweep of parked requests could drop the `create` that a script was being fetched for, and its id then
stayed parked. The simulator's `progress` checker found that. The first request under a name now waits to be let go.

## A paused send

A send kept its place only if its turn had changes in hand. Once failed sends were retried, an independent client saw 3 of 1,128 apply after
their successors, each beside a fault. A send now holds its pair's line until its first turn ends. The price is that a pair whose handler trades goes one
round trip at a time. Letting later sends run and only holding back their ends would avoid that, and was not built.

## How a line knows its pace

**Problem.** In calm simulated runs, lines refused requests that they would have served (seeds 1189, 20150 and 20366).

| Estimate | Result |
|---|---|
| A client's line: the quicker of its last two heads, for each one waiting | Two heads that waited out a timeout refused a request with 16 s left. Requests that take no time counted as heads. |
| A claim's line: a moving mean that began at 10 ms | It refused on that guess, before it had served anyone |
| Never extrapolate: refuse only once the line has been too slow for as long as the request has left | Not built. A crowd that comes at once would hear nothing for half of its time. |
| **For both, the mean of the last 16 turns without the slowest** | Chosen |

**The checker cannot judge by hindsight.** No line can know that it is about to get faster. So `service` requires that the waiters on
record, at the slowest mean of the line's last two or more turns, needed more time than was left. That is an upper bound on the estimate:
it catches a refusal with no such line, and may miss one that is too early by a small factor.

Actors' notes could not show this, since they are lost with their answers, and the checkers took a lost note for a claim that never ended.
Actors now print each step, which only a turn that counts does, and the simulator witnesses each run that is undone.

## Calls that filled the window

**Problem.** In seeds 20389 and 20630 events timed out 27 s after healing, behind handlers whose plain writes each took 2 s to time out.
Both had a window of one letter. A call kept its place in the window until its handler ended, so a call that waited for a claim stopped
the write that the claim's holder waited for. With the real window, 4,096 calls in a hot shop's line would do the same.

The receiver now tells the sender when it has taken a batch that filled the window. Below that, nothing more is sent. Opening the window
after a fixed time needs no message, but would have sent whole windows to a receiver that had stopped.

A call from before a split of its own shard still goes alone, and holds up its channel until it is answered.

The room for unheard answers has the same shape, and is not mended. A client or a channel reports only its oldest open request, so one
that waits for a claim pins every later answer, and at 200,000 answers or 64 MiB the later requests wait for it (seed 62103).

The same client showed an avatar's second event passing a first that had paused with no changes. Holding the line there too would put each of a hot stall's
repeat buyers a round trip behind, and cost every purchase a line. So those turns run side by side, and `precedents.rs` undoes only one that would end early.
That does not suit sends, since the earlier one may fail and come again.
