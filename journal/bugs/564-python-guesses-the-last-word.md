# Bug 564: the Python client guessed which errors were final

Found by an independent tester.

**How it showed.** A key that kept a handler's own `timeout` always gave "may have applied, or may yet", so the caller never learned that this was its outcome.
And with three cut-off nodes listed in a row, a read of a healthy object raised `refused` in 50 ms, though nine nodes were up.

**Cause.** The client took any three equal, quick errors for a kept outcome. It did not look for the words with which a node marks one.

**Fix** (`transport.py`). An error with those words is raised at once. The guess stays for outcomes that 62b93f0 stored and for reads, but needs as many equal errors as there are nodes, and at least three.

**Test.** `LastWords` in `clients/python/tests/test_outcomes.py`. Both cases failed before the fix.

**Cost.** With more than three nodes, an error that never changes and has no such mark takes longer to be raised, up to `timeout_s`.

**Independent review.** On real processes, a kept `timeout` was raised with its mark within 0.2 s, 3 times of 3, and a read got past a cut-off machine. No fault was found. Outcomes stored by 62b93f0 were not tried.
