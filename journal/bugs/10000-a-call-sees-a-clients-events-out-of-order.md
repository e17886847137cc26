# Bug 10000: another object's call saw a client's later event without its earlier one

**Fixed.** No release had it.

**How it showed.** One client sends `settle` and then `close`, and both keep a [reach](../building-reaches.md). `close` ends first. A call from another object then finds the hall closed and not paid, and refunds it.
In 0.3.0 `close` waited for `settle`. The manual listed this as a way to see overlap, but a script that was written for 0.3.0 got another result in silence.

**Cause.** An event that ends seals its client's earlier events, so that no one can count as earlier than those. Scripts' writes and calls were exempt from that seal, to spare them `conflict` in a deadlock.

**Fix.** There is one seal, for everyone. Two objects whose handlers each wait for the other behind such a seal get `conflict` for a letter that has done nothing.

| Weighed | Why it was not built |
|---|---|
| Let a letter pass if it clashes with nothing that the later event has used | The client may have heard the later event's answer, and caused the letter. The earlier event would then see that letter's change. |
| Have the later event wait to end | One failed callee would keep back all of a game server's answers from that object |

**Tests.** The model has a client now, and `LettersIgnoreEndedHandlers` is this mistake. `reaches.test.luau` has "nor does another object's call".
