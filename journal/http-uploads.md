# Bounding unfinished HTTP requests

**Problem.** One creator opened 6,000 requests of 1 MiB and sent all but the last bytes of each. The node went from 27 MB to
5 GB. Reading the code showed two more ways to the same end: hyper lets a request's head, which needs no token, grow to 400 KB on
each of 16,000 connections, and one fast read of a body enlarges that connection's buffer for as long as it stays open.

| Question | Rejected | Chosen |
|---|---|---|
| When is a body charged? | As its bytes arrive. Many honest uploads can then each hold half of what they need, and none finishes. | Its whole declared size, before the first byte is read |
| What happens when the node's room is full? | Refusing the newcomer, which lets eight creators shut everyone out | The holder with the most loses its oldest unfinished body |
| Are small bodies charged? | Yes: a lock on the hot path, and a flood of large ones could refuse a game server's events | Not up to 8 KiB, which the connection's buffer costs anyway |
| How are buffers kept small? | A 16 KiB limit in hyper, which breaks `/v1/watch` with a few hundred ids | Reads stop just short of the size at which hyper grows its buffer. Only 512 connections may send a long head. |

**Result.** The same 6,000 requests take the node from 31 MB to 121 MB in a debug build. Of that, 16 MiB is the creator's bodies, and
the rest is refused connections, which are drained for five seconds so that their callers can read the reason.
