# Bug 11008: a delete ended other paid handlers than the runaway

**Fixed.** Version 0.4.0 has it. A tester found it on real nodes.

**How it showed.** A delete that stopped a runaway also ended a handler that had begun a second before, between its debits and its credit.

**Cause.** The object remembered one refused delete, for its oldest reach, and a minute later a delete passed every handler.

**Fix.** Each handler remembers when it first kept out a delete. A delete passes only those for which that was a minute ago, and waits for the others as usual.

That alone let steady visitors keep a runaway for good, as a second tester showed, since each waited for the runaway and was spared. So a delete also passes those that wait for a runaway.
New runaways could do the same, so after a second minute a delete waits its usual time, and then passes all.

**Rejected.** Ending the runaway alone would save those that wait for it. But a delete that was then refused would have had an effect.

**Tests.** `a_delete_that_stops_a_runaway_waits_for_the_handlers_beside_it`, and `visitors_do_not_keep_a_runaway_from_its_delete`.
