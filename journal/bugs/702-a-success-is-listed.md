# Bug 702: an event that succeeded is on its object's list of failures

**Fixed.** The entry was false, and nothing was lost or doubled.

**How it showed.** The history check's `rivals-cuts`, with seed 9405 on d4b0b338, broke `half-done-handlers-are-listed` in 1 of 7,935 events. The handler was `return world.write(…, { timeout_ms = 300 })`.
Its client had the right answer after 111 ms, and its object listed it with `timeout` and `had_effect`.

**Cause.** The write's receiver [answered the client itself](../early-answers.md). Links were stuttering, so the receipt missed the call's timeout, and the handler ended with that error.
The owner's own early answer had the same flaw, if it then lost the handler's end in a crash and the next owner timed out.

**Fix.** A client is answered early only if the letter is its handler's only effect, past or to come. Such a handler cannot end half-way, so its timeout is never listed.
A handler that first changes its own object, and then ends in a write or call, now waits for its third commit.

| Also considered | Why not |
|---|---|
| Wait for the receipt with no timeout | `timeout_ms` would be ignored, and a failed server would keep the handlers, and with them upgrades and removals, for as long as it was down |
| List the handler, and withdraw the entry when the receipt comes | A letter that times out is not sent again, so its receipt may never come |

**Tests.** `a_late_receipt_lists_only_the_events_whose_clients_had_the_error` and `an_early_answer_stands_though_the_next_owner_times_out`, in `stories/early.rs`.
