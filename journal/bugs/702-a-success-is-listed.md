# Bug 702: an event that succeeded is on its object's list of failures

**Open.** The entry is false, and nothing is lost or doubled. Such an entry can be cleared and not retried.

**How it showed.** The history check's `rivals-cuts`, with seed 9405 on d4b0b338, broke `half-done-handlers-are-listed` in 1 of 7,935 events. The handler was `return world.write(…, { timeout_ms = 300 })`.
Its client had the right answer after 111 ms, and its object listed it with `timeout` and `had_effect`.

**Likely cause.** The write's receiver [answered the client itself](../early-answers.md). Links were stuttering, so the receipt missed the call's timeout, and the handler ended with that error. This was not confirmed.

**Left to try.** A handler whose receiver may answer for it could wait for its receipt with no timeout, and leave that to the client's deadline.

**Test.** None is marked yet.
