# Bug 2301: a timer that had fired ran after `set-script --init`

**Fixed.** A tester of the fixes for timers saw it three times.

**How it showed.** A timer that waited behind another's retry ran the old script's code on the state that the new `_init` had made.

**Cause.** `set-script` ended the timers that were set or were to be retried. One that has fired is neither, but a handler whose first turn has not stood. A timer that was only reading got through too.

**Fix.** Those drafts are dropped, as by `world.cancel`. A run that a cancel would spare, since it was asked for by hand or has given way to a retry, is listed.

**Tests.** `stories/fired_timers.rs`. The fix costs nothing.
