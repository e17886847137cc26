# Bug 6301: one player's bad event had its whole frame refused

**Fixed.** A chat line that was cut inside an emoji cost everyone in the region their positions and events of that frame.

**Cause.** The gateway parsed a frame's body as one value, and checked all events before it ran any. The Python and TypeScript clients likewise encoded all events together, so one `NaN` raised an error for the frame.

**Fix.** The gateway splits the events off as raw JSON, and parses each by itself. A bad one gets `invalid` in its place among the results. Bytes that are no UTF-8, as a C++ server makes by cutting a string, are first rewritten as lone surrogates, so they spoil only their event. Replacing them with U+FFFD would have changed a player's text in silence.
Both clients set aside an event that has no JSON form, and give its error in its place. The Rust client always sent each event by itself.

**Not changed.** Bad positions, broken JSON and over 1,000 events still refuse the frame. Those are the game server's own mistakes.

**Tests.** `a_bad_event_is_refused_alone`, in `crates/cli/tests/http/frames.rs`, and one for each client.
