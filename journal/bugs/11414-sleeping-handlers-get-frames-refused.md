# Bug 11414: sleeping handlers got frames refused

**Fixed.** 0.4.0 has it. A tester found it (`clients-8/sleeping-handlers-get-frames-refused`).

**How it showed.** The library refused 108 of 450 frames under little load.

**Cause.** `Restraint` took all unanswered bytes for a queue, though the owner had long had most.

**Fix.** It counts only the requests after the newest that has been answered.

**Test.** `requests_that_the_owner_has_long_had_are_no_backlog`.

**Cost.** A sum for each answer.
