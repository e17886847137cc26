# Bug 9900: a client's event was passed while a reader kept its call back

**Fixed.** No release had it. Nothing was lost or doubled, and events that name one avatar kept their order.

**How it showed.** One client sends an object two events with no avatar. Each numbers itself, records that in a store and then calls: the first calls X, and the second Y. Meanwhile another handler there waits for a fresh read of X.
The second event got the lower number. The history check's `early-answers-once` found it once in five runs of `far`.

**Cause.** In 0.3.0 a reader or a handler with several waits took the whole gate, so all events waited in one order. A reservation or a [reach](../building-reaches.md) keeps out only those that use its target, and the rest passed them.
So the same swap happened behind any reach that had yet to write to X.

**Fix.** An event that waits for a reach or a reservation has a *lead*: all that its undone turn has used or can reach (`gate/line.rs`). Its client's later events that clash with the lead stay behind it, through its later questions and knocks too.

| Still passes | Why |
|---|---|
| An event that clashes with nothing in the lead | Neither handler can tell. A third could, as [the manual](../../docs/promises.md#a-clients-order) has always allowed. |
| An event for an avatar, if the waiter has one too | The manual gives different avatars no order. Among thousands of avatars that all add to one count, each chance clash of targets would stop the whole crowd for a round trip. |
| Any event, once the letter in the way is overdue | A failed server must not delay those who do not need it |

**Tests.** `calls-behind-a-reader.test.luau`, and eighteen pairs of shapes in `reaches.test.luau`, of which ten failed.
With the leads taken out, `calls-behind-a-reader.test.luau` fails again.
