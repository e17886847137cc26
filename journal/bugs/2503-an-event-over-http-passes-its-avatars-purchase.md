# Bug 2503: over HTTP, an event passed its avatar's earlier one

**Found by** a tester who checked a record against every promise.

One frame had `buy` and then `enter` for one avatar, and `enter` ran first every time. The Rust client kept the order.

**Cause.** A gateway's callers share its session, so the owner gave its requests no lanes at all. [Bug 1505](1505-frames-events-change-places.md) ordered only their starts.

**Fix.** A gateway's event with an avatar takes that avatar's lane. The client's lane is still only for a session of one caller.

**Test.** `an_avatars_event_sees_the_purchase_before_it_in_its_frame` in `http/faithful.rs`.

**Cost.** Events for one avatar at one object through one node now wait for each other's first turns, whoever sends them.
