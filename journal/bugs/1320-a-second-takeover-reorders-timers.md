# Bug 1320: two changes of owner in quick succession reordered timers that were waiting

**Fixed.** A tester of the core found it.

**How it showed.** Timers 1 to 1,000 waited behind a holder. The new owner was killed after 0.1 s, and they ran as 99 to 1,000 and then 1 to 98.

**Cause.** The log knows the order of drafts only by their ids. A new owner started them again one at a time, each under a new id. The end of an upgrade did the same.

**Fix.** Such a handler has not run since it got its id, so it keeps that. A second wake-up, which the new id had made harmless, is now ignored.

**Test.** The last of `stories/timers.rs`. The fix costs nothing.
