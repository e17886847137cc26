# Bug 11006: two guilds that paid each other lost half of their gifts

**Fixed.** Version 0.4.0 has it, and its changelog admitted it. A tester showed it on real nodes.

**How it showed.** Two guilds each took a payment and wrote to the other, while an event at each only stamped the time. One gift of every pair got `conflict` after its payment.

**Cause.** The stamp sealed the gift's rank, so the ally's write could not pass, though it shared nothing with the stamp.

**Fix.** In a deadlock a letter is judged by [the record of real uses](../records-of-uses.md). A letter that would see a client's later event without its earlier one is still refused, so [bug 10000](10000-a-call-sees-a-clients-events-out-of-order.md) stays fixed.
Two handlers that truly have no order still get `conflict`.

**Test.** The last two cases of `records-of-uses.test.luau`.

**Cost.** One more round of a tracer before a write is refused. The gift may see a write that came after the stamp had ended, which promises.md lists.
