# Bug 2302: after a split, a call's receipt went to the wrong half

**Fixed.** A tester of the core found it by reading, and a story showed it.

**How it showed.** The caller heard only after its next resend, so a short call could time out though it had been answered.

**Cause.** Letters from before a split keep their outcomes in a session that both halves share. That answered whichever half had written last.

**Fix.** The receiver notes which half each such letter came from, and answers that one.

**Test.** `each_half_gets_the_receipts_of_its_own_old_calls_without_asking_again`, in `stories/old_letters.rs`. The fix costs one entry in a map while such a letter runs.
