# Bug 3506: in an HTTP frame, an event passes one that asks about its callee

**Fixed, unless the two events name different avatars, or only one names any.** A tester of the fixes found it, and 0.2.0 has it too. A frame has `open` and then `close`, both for no avatar. `open` sets a field and calls a handler of another shard for the first time. `close` ran first, though such an event should keep back its client's later ones.

**Cause.** A gateway's callers share its session, so they have no client's place in an object's line. [Bug 2503](2503-an-event-over-http-passes-its-avatars-purchase.md) gave a frame's events only their avatar's lane.

**Fix.** At each object, a gateway's frames count as one client for their events with no avatar (`gate/want.rs`). A frame's events are all in its region, and a region has one game server, so none can hold up another.

**Cost.** Such events now wait for an earlier one's question, as with the Rust client: a round trip, or up to 2 s as in [bug 380](380-question-delays-its-client.md).

**Left.** To keep Bob's event behind Ann's, it must wait for the answer from her callee, and nothing tells a slow callee from a failed one. So order between avatars means that her failed server delays him. The Rust client pays that for 250 ms, or for 2 s with an event for no avatar between them. Frames carry a whole region's players, and do not.

**Tests.** The last two in `crates/cli/tests/http/faithful.rs`. The second is marked as a known bug.
