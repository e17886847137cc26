# Bug 7401: the resend of one call can reorder a client's other calls

**Fixed.** No release promised an order for overlapping HTTP calls. Each call still applied once, with its own outcome.

**How it shows.** A Python client sent 3,500 overlapping events to one object, on a healthy cluster. Now and then it also raised a handler of another object, which slept for 2.3 s. One of the 3,500 ran before an earlier one, though neither had been resent. With no such handler, none did.
TypeScript had the same logic.

**Cause.** A first attempt ends after 2 s, and any attempt that fails turns the whole client to the next node. Each node's link had its own queue, and its own list of the objects whose calls may not have started. So a new call left for the second node while earlier ones were still on their way to the first.

**Fix.** All first attempts share one queue, and each goes to the node that is preferred when it leaves. Resends keep a queue for each node, so they never wait behind a paused node's batches.
One queue was not enough. A batch's head says only that its calls have left the first node, and a call through a second node can still reach the owner sooner. So a call for another node waits for the answers to its object's calls of the last second.

| Weighed | Why not |
|---|---|
| One queue for resends too | The calls that leave a paused node would wait up to a second more. Now only new calls do, and only for objects with a request there. |
| Keep an object at its node while it has calls there | A busy object would never leave a paused node |
| Stay at a node that has served another call meanwhile | It covers slow handlers on a busy client, and no other resend |

**Tests.** `clients/python/tests/test_order.py` and `clients/typescript/tests/order.test.js`. Each has both cases, and all four failed before.
