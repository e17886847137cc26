# Bug 1305: a kept or addressed emit whose name began with `_` was lost

**Fixed.** A tester of presence found it.

**How it showed.** A sale's `_sale` never entered the feed, and nothing was listed.

**Cause.** Such an emit travels as a send, and its receiver took it for a call of a private handler.

**Fix.** A send that has a purpose runs no handler, so the rule passes over it. One that asks for a reply is awaited, and stays under the rule. Nothing else refuses a kept emit.

**Test.** The first of `saved-work-stays.test.luau`. The fix costs nothing.
