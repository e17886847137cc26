# Bug 1302: a rival's slow call used up the timeout of a call to an idle object

**Fixed.** A tester of handlers found it.

**How it showed.** One handler waited 4 s for an oven. Another took a payment and called an idle urn. That call got `timeout`, with no fault, though either order of the two handlers succeeds.

**Cause.** A wait for a rival's declared letter counted towards the waiter's call. A wait for a holder never did, so a shortcut had become an error.

**Fix.** No wait for a rival counts. Sparing only handlers with an effect would have left the false `timeout` for the others.
That timeout had also ended the waiters that a stream of overdue letters kept out. So one that has no deadline now bars later letters after 10 s.

**Tests.** `slow-leaves.test.luau`. Three cases of `gate.test.luau` required the timeout, and now require the call to succeed once the rival has ended.

**Cost.** A read with a short `timeout_ms` can first wait for as long as its object's own call to that target may take.
