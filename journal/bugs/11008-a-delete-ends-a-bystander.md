# Bug 11008: a delete ended other paid handlers than the runaway

**Fixed.** Version 0.4.0 has it. A tester found it on real nodes.

**How it showed.** A delete that stopped a runaway also ended a handler that had begun a second before, between its debits and its credit.

**Cause.** The object remembered one refused delete, for its oldest reach, and a minute later a delete passed every handler.

**Fix.** Each handler remembers when it first kept out a delete. A delete passes only those for which that was a minute ago, and waits for the others as usual.

**Test.** `a_delete_that_stops_a_runaway_waits_for_the_handlers_beside_it`.
