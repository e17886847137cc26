# Bug 3506: in an HTTP frame, an event passes one that asks about its callee

**Fixed.** A tester of the fixes found it, and 0.2.0 has it too. A frame has `open` and then `close`, both for no avatar. `open` sets a field and calls a handler of another shard for the first time. `close` ran first, though such an event should keep back its client's later ones.

**Cause.** A gateway's callers share its session, so they have no client's place in an object's line. [Bug 2503](2503-an-event-over-http-passes-its-avatars-purchase.md) gave a frame's events only their avatar's lane.

**Fix.** At each object, a gateway's frames count as one client (`gate/want.rs`). A frame's events are all in its region, and a region has one game server, so none can hold up another. Separate HTTP requests still wait for no one.

**Cost.** A frame's event now waits for an earlier one's question at its object, as with the Rust client. That is a round trip. If the callee is silent, another avatar's event waits 250 ms, once. One for no avatar waits up to 2 s, as in [bug 380](380-question-delays-its-client.md), and so do those behind it.

**Considered.** Ordering only the events for no avatar lets no avatar wait for another, but leaves Bob's `close` ahead of Ann's `open`. Nothing tells a slow callee from a failed one, so no rule has both.

**Test.** `a_frames_event_stays_behind_one_that_asks_about_its_callee`, in `crates/cli/tests/http/faithful.rs`.
