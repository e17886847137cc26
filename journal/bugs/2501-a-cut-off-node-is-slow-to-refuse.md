# Bug 2501: a node that was cut off kept each request for half of its timeout

**Found by** a tester who checked a record against every promise.

Five seconds into a cut, a read with a timeout of 20 s was refused after 10 s. The manual says 1 s.

**Cause.** `Caller::of` waits for a current list of revoked tokens. It stopped early only if the node had found itself cut off, which it checks only while it has streams.

**Fix.** That wait ends after a second.

**Tests.** `http/deadlines.rs`, which also shows that the wait counts towards the request's deadline.

**Cost.** A node that needs over a second to get the list, as after a start, sends its callers to another.
