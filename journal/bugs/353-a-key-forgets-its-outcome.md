# Bug 353: a key forgot an outcome that its caller had been given

## How it showed

It was found by comparing `docs/limits.md` with the release's, which says that no key is forgotten. Once a holder's keys had 256 MiB of outcomes, or three quarters
of a shard's budget, a caller got its result and a resend got `expired`. That held for any outcome of over 128 bytes, and on a node of 1 GiB it began at 19 MiB.

## Cause

The fix of [bug 63](63-large-results-lock-out-keys.md) kept taking new keys at a full quota, and a result that comes after an effect cannot be undone.

## Fix

A key keeps what its caller was told. At twice the quota, or seven eighths of the budget, events under new keys get `overloaded` before they begin (`owner/keys.rs`).

That does not stop handlers that are already running. Thousands may sleep at once and then each return 64 KiB, so keeping all their results would let one creator
exhaust a node. Past a whole budget such a handler's changes stand, and its caller and every resend get `partial`. The operators' keys have no such bound.

Setting 64 KiB aside for each running handler would avoid even that. But a shard of 26 MiB could then run only 400 keyed handlers at once, and every HTTP event has a key.

## Tests

In `crates/sim/tests/stories/budget.rs`: `large_results_do_not_lock_a_game_server_out_of_its_keyed_requests`, which used to expect `expired`,
and `a_key_gives_its_first_answer_again_though_many_large_results_come_at_once`.

## Cost

A holder that has come so far can send no keyed event to that creator's objects in that shard until some keys expire. In 62b93f0 that began at 128 MiB, for all keyed requests.

**Independent review of the tests.** With the old rule put back, three tests fail. Without the refusal of new keys two do, and without `partial` one does.

## Independent review

It cut the owner's power at six moments while 150 such handlers ran, and sent every key again. No key applied twice, and the changes were exactly those answered with a result or `partial`
(`keys_past_the_reserve_apply_once_and_tell_the_truth_through_a_failover`). But one holder could lock out all others, which is [bug 342](342-one-holder-fills-the-keys-reserve.md).
The cost above is what is left of [bug 63](63-large-results-lock-out-keys.md), and has a marked test.
