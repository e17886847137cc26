# What an HTTP caller's keys cost, and whom

**Problem.** Three faults came from how HTTP callers share an owner's memory.

1. 2,244 reads of one creator's 60 KB book filled a game server's 128 MiB of remembered outcomes. Every other keyed request of that
   server to the shard, purchases and avatar moves included, was then refused for 24 hours.
2. The Python client gave each change a 24-hour key. A million keys a day is 12 changes a second for a shard.
3. All of a node's HTTP callers shared one session, and an owner frees a session's outcomes only up to its oldest open request.
   One sleeping handler and 1,100 large results stopped all of them until the handler ended.

**Quotas.** A quota now belongs to a holder, a kind of key, and the creator of the object. Charging the creator alone was
rejected, since one game server could then lock others out of that creator's objects. The stored key is unchanged: only the
number under which it is counted differs, so old keys are still found.

**Brief keys for callers.** A key can be forgotten safely only if a late copy can be refused, so it must carry a time that the owner can judge.

| Option | Why not |
|---|---|
| The caller promises to stop resending | A paused node can deliver a copy long after the caller has stopped. |
| The caller's wall clock | An owner whose clock is behind its predecessor's would take a key that had been forgotten. |
| One estimate for all shards | Shards' clocks lose time in failovers and drift apart, so some keys would be born nearly expired. |
| **The shard's own clock, read once a minute for each region** | Chosen. It is the key that nodes already make, and a wrong estimate can only get `expired`. It costs one read. |

**Events that change nothing.** A key had to be logged even for these, because a second copy might change something. But when the
node makes the key, no second copy exists unless the first goes unanswered. Returning the key without logging it would break
"one key, one outcome", and a cache at the owner would break it only in failovers, which is worse. So such an answer has no key.
A caller's own key is always logged.

**Slow requests.** Selective acknowledgements would be the exact cure, and need a new stored form of a session. Every HTTP request is a
read or has a key, so the gateway instead gives a request up after one second and asks again in a session of slow requests. Asking again
in the same session every half second was rejected: over a long round trip no try would ever finish. Creators have a shared
session apart from game servers. What remains is that 64 MiB of results within that second can hold a shared session until
the second ends, and that slow requests can hold back other slow ones.

**Result.** Three Python processes sent about 5,000 changes a second to one shard for eight minutes, with default keys and no error. The
clients, which shared three cores with the nodes, set that rate. Memory was level from the fourth minute: 470 to 490 MB at the owner
and 255 MB at the others, when every member still kept a ledger. A million live keys make snapshots heavy, and one turn took 150 ms.
