# Bug 5300: `phase` judged a tick that waited for another timer's retry

**The checker was wrong.** The simulator's seed 120000552 failed it, also at 05d7647b. The beat had been kept.

**Cause.** `phase` judges two ticks of a spell in which the object is free. An event's wait shows whether it is, but a tick also waits for an earlier timer that is being tried again, as the manual says. One such kept failing for 1.3 s.

**Fix.** A timer's failure begins the spell anew. The ticks are then judged as before, so this excuses nothing.

**Test.** That seed, which passes.
