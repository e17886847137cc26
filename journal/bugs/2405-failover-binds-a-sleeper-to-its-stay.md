# Bug 2405: a failover bound a sleeper to a stay that it had not named

**Found by** a tester of the core, in the fix of [bug 1413](1413-servers-spoke-for-any-avatar.md).

**How it showed.** An event with no `stay` waited for a lock through a failover, and then slept. Its avatar walked on, and it got `conflict`.

**Cause.** The log did not say whether a handler's stay had been named, and a new owner assumed so.

**The fix.** `Detail::UnnamedStay` says it.

**Tests.** The last in `stories/speakers.rs`.

**Cost.** Two bytes for each logged turn of such a handler.
