# Bug 2404: a full quota, or a full line at its callee, ended a handler that had been paid

**Found by** a tester of the core, and by [listing every refusal](../refusals.md).

**How it showed.** A shop took a coin and called its bank. The call got `overloaded`, because 10,000 requests waited for the bank's `_upgrade`, or because the keys of the shop's creator had no room. The sale ended half-way. A creator's quotas of objects, stores and watches did the same with `limit`, and on large nodes those come before the budget.

**Cause.** A handler waits only for an error that names its creator's share, and for a check that passes once the budget is lifted. These did neither.

**The fix.** Every refusal of a script's write or call for load names the target's creator (`as_shortage_at`). The quotas go through `check_share`, which does both. An `overloaded` that a script raises itself is not waited out.

A tester then found that a refused mint did not wait, which is mended too.

**Tests.** The first three in `stories/paid.rs`.

**Cost.** At a quota, a paid handler now holds its object until there is room, or until it has kept others waiting for ten minutes.
