# Bug 3506: in an HTTP frame, an event passes one that asks about its callee

**Open.** A tester of the fixes found it, and 0.2.0 has it too. A frame has `open` and then `close`, both for no avatar. `open` sets a field and calls a handler of another shard for the first time. `close` runs first, though such an event should keep back its client's later ones.

**Cause.** A gateway's callers share its session, so they have no client's lane. [Bug 2503](2503-an-event-over-http-passes-its-avatars-purchase.md) gave a frame's events only their avatar's.

**Not tried.** One lane for all of a gateway's frames would let one game server hold up another. A lane for each frame needs the frame's name in its requests.

**Test.** The last in `crates/cli/tests/http/faithful.rs`, marked as a known bug.
