# Bug 3702: an error's cause passed to later handlers

**Fixed.** A tester of the last fix of [bug 2305](2305-a-key-keeps-a-retry-failing.md) found it on real processes. After one send had ended on a kept `conflict`, any other that failed in the same words was listed at its first try, and overtaken.

**Cause.** A handler remembers the causes of the errors that it was given. The engine reuses its record for later handlers, and never cleared those. In 0.2.0 each cause had words of its own, which mostly hid it.

**Fix.** They are cleared with the rest. The same tester saw that the cause was dropped on its way to another creator, so that the send went on retrying. That one cause now passes, since it names nothing private.

**Cost.** None.

**Tests.** The last two in `retries-come-to-an-end.test.luau`.
