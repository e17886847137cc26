# Bug 2307: a slow timer's next tick stopped all of its object's timers

**Fixed.** A tester of the core found it. It came with the fix of [bug 1303](1303-a-retried-timer-passes-a-later-one.md).

**How it showed.** A tick timed out in an outage that outlasted its period. No timer of that object ran again, and nothing was listed.

**Cause.** The next tick was not held by its own timer's retry, and began behind another timer's draft. That waited for the retry, which waited for the tick.

**Fix.** A retry that holds other timers holds its own next tick too.

**Test.** The last of `retries-come-to-an-end.test.luau`.

**Cost.** After such an outage the retry and the next tick both run, where the tick had replaced the retry.
