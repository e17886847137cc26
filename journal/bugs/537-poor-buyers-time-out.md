# Bug 537: a stall with a stock timed out buyers who could not pay

Found by an independent tester. It came with the fix of [bug 528](528-a-second-run-keeps-old-answers.md), and no release has it.

**How it showed.** A stall read its buyer, checked its stock and traded. Its buyers kept moving, and 192 of the 250 who had no coin got `timeout` or `overloaded` in place of `insufficient`.

**Cause.** Each sale outdated a poor buyer's turn. The next run saw a newer avatar and asked for its trade again, and the next sale came meanwhile.

**Fix** (`forget_refusals_by`, in `owner/recall.rs`). A refusal stands while the items in the newer view still fall short.

**Test.** `crates/cli/tests/bugs/crowds-of-poor-buyers.test.luau`, which failed without the fix.

**Cost.** None is known.

**Independent review.** On five nodes 40 ms apart, all 500 moving buyers got an apple or `insufficient`, within 222 ms.
