# Bug 2308: an upgrade reordered the handlers that it started again, and could drop a timer

**Fixed.** Testers of the core and of the record found it.

**How it showed.** `open` waited for a lock or in a holding sleep, and `close` was a draft behind it. After a deploy they landed as `close`, `open`. A timer that was asleep vanished if `_upgrade` set it again.

**Cause.** A shelved handler counted as one that had never ended a turn. So it joined its lane behind the drafts, and a new setting of its timer dropped it.

**Fix.** Shelved handlers take their places in their order of arrival. A timer's run that had ended a turn is owed, which the log keeps.

**Tests.** `upgrades-keep-order.test.luau`. The fix costs nothing.
