# Bug 7401: the resend of one call can reorder a client's other calls

**Open.** No release promised an order for overlapping HTTP calls. Each call still applies once, with its own outcome.

**How it shows.** A Python client sent 3,500 overlapping events to one object, on a healthy cluster. Now and then it also raised a handler of another object, which slept for 2.3 s. One of the 3,500 ran before an earlier one, though neither had been resent. With no such handler, none did.
TypeScript has the same logic, and was not run.

**Cause.** A first attempt ends after 2 s, and any attempt that fails turns the whole client to the next node. Each node's link has its own queue, and its own list of the objects whose calls may not have started. So a new call leaves for the second node while earlier ones are still on their way to the first.

| Weighed | Why not |
|---|---|
| One queue for all links | It is exact. But the calls that leave a paused node would then wait up to a second more, behind its unanswered batches. |
| Keep an object at its node while it has calls there | A busy object would never leave a paused node |
| Stay at a node that has served another call meanwhile | It covers slow handlers on a busy client, and no other resend |

**Remedy.** Await a call before making one that must follow it, or put both in a frame.

**Test.** `clients/python/tests/test_order.py`, which is marked.
