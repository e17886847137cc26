# Bug 541: a delete that had waited for a verdict did not wait for the handler

Found by an independent tester, as a gap in the fix of [bug 523](523-removal-cuts-a-handler-in-half.md). A cheque paid its last coin under an offer, and then made two calls.
A delete that came during the trade was done as soon as the verdict was known, so the coin was paid and never credited. That cut 12 of 30 handlers, with no fault.

**Cause.** A delete waited either for verdicts or for handlers that were half done, and never for both.

**Fix.** When its verdicts are known, it joins the deletes that wait for handlers, if one is half done (`wake_settled_on` in `owner/readers.rs`).
It keeps its place at the head of its client's line, so that client's later requests still wait 25 ms at most.

**Test.** `a_delete_that_has_waited_for_a_verdict_waits_for_the_handler_too` in `stories/removals.rs`, which failed before the fix.

**Cost.** Such a delete takes up to a second more.

**Independent review.** On five real nodes 40 ms apart, the first case cut 0 of 30 handlers. 1,855 deletes that succeeded beside random handlers, kills and pauses lost no coin and crashed no node.
