# Bug 1306: a listed timer vanished when it was retried, or when a later tick failed

**Fixed.** A tester of live changes found it.

**How it showed.** Of two wages that were retried by hand, only the first was paid, since it set its timer again. A tick that had paid one of two partners was listed, until the next tick's entry replaced it.

**Cause.** Four places took all entries of one timer's name for the same thing: setting the timer, the end of a tick, a retry by hand, and a new failure.

**Fix.** A run that was asked for by hand is never dropped or merged. If it fails it goes back on the list, since a retry would be dropped again. A failure replaces an earlier entry only if that has the same arguments and the same `had_effect`, and after an effect the same code.
A timer whose script cannot be found was cancelled with only a line in the log, and is now listed. That was found by reading, and has no test.

**Tests.** `saved-work-stays.test.luau`.

**Cost.** A timer that is retried by hand during an outage must be retried again.
