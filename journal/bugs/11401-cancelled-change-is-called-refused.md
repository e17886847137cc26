# Bug 11401: Python called a cancelled change refused

**Fixed.** 0.4.0 has it. A tester found it (`clients-8/python-calls-a-cancelled-change-refused`).

**How it showed.** `asyncio.wait_for` cancelled a keyed `send`, which applied. Its resend found no node, and raised `refused`, which promises that nothing was done.

**Cause.** A doubt was noted only when an attempt ended with an error. A cancelled attempt, and one that was still open under the same key, left none.

**Fix.** `Transport.sending` covers each call and frame with a caller's key. The key is in doubt for other calls while it is open, and for good if it is cancelled. TypeScript, which cannot cancel, has the first half.

**Test.** `test_a_change_that_is_under_way_or_was_cancelled_leaves_its_key_in_doubt`.

**Cost.** A counter for each call that has its caller's key.
