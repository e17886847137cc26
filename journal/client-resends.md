# When the client resends

**Problem.** Silence from an owner can mean a lost frame, a dead owner, a full queue or a handler that sleeps for ten seconds. A
resend mends only the first, and under overload it adds to the cause. Yet a failover must be noticed within about 100 ms, even
when the old owner is paused and its socket stays open.

| Option | Against |
|---|---|
| Resend after a short timeout | Every waiting request is repeated several times a second when the owner can least afford it |
| Resend only when a connection breaks | A paused owner breaks nothing |
| **Ask who owns the shard after 100 ms, and resend on evidence** | Four small messages for each 100 ms that a shard stays silent |

Only the third was built. Evidence is a new reign, a new connection or `Gap`. Without it, a live owner gets at most 256
resends each 100 ms, at growing intervals. On five real nodes, an HTTP purchase was answered 0.29 s after its owner was killed, and 0.47
to 0.57 s after it was paused (three runs).

**The shard's clock is never extrapolated.** A request carries the shard's clock, so that the owner can refuse one whose outcome it
may have forgotten. Adding local elapsed time would save a round trip after idleness. But the shard's clock stands still while a
whole cluster is down, so the estimate could run ahead of it. The client uses the last reading as it is, and asks again after 30 s.
Our first choice, two minutes, left a node-made key only one of its three minutes.

**Reads that never go back cost fixed memory.** A version for every object that a client has touched would grow without bound. The
client keeps 32,768, and each slot remembers when it last forgot one. A replica read whose bound reaches back to that moment goes to
the owner instead.

Against stand-in nodes that answer at once, a pipelined request cost the client 0.74 to 0.79 µs of CPU, sockets included, on a busy machine.

**A mistake.** An answer with nothing in it made the session report what it had heard, and an owner that answered the report the same way kept
it awake for ever. A test that the session comes to rest found it.
