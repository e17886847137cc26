# Bug 2503: over HTTP, an event passed its avatar's earlier one

**Found by** a tester who checked a record against every promise.

One frame had `buy` and then `enter` for one avatar, and `enter` ran first every time. The Rust client kept the order.

**Cause.** A gateway's callers share its session, so the owner gave its requests no lanes at all. [Bug 1505](1505-frames-events-change-places.md) ordered only their starts.

**Fix.** A frame's event takes its avatar's lane. The client's lane is still only for a session of one caller.

At first every event over HTTP did. A tester showed that this stalled a released program, whose first request waits in a call until its avatar's second has run. Requests on separate connections have no order of sending, and the released TypeScript manual said so. One connection's requests run one after another.

**Tests.** The two for this bug in `http/faithful.rs`.

**Cost.** Frames' events for one avatar at one object now wait for each other's first turns, as with the Rust client.
