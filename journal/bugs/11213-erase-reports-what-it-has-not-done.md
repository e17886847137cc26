# Bug 11213: `erase` left failures, took a display name for a player, and could not pass a sleeping handler

**Fixed.** Release 0.4.0 had it. A tester found it on real processes.

**How it showed.** A send that was being tried again became a lasting failure after the erasure, and 1,000 of 31,000 failures stayed. `erase Ada` made a new avatar and succeeded, while `ada` kept her data. A handler that slept for a week made every run fail.

**Cause.** Failures were cleared with one request. Any mention made a name known. A script cannot be removed while one of its handlers is suspended.

**Fix.** The command clears failures and waiting tries until the list is empty, and ends by reading the avatar. Only her own objects make a name known. An avatar whose handlers do not end is emptied, deleted and made again, which ends them as any delete does.

**Test.** `an_erasure_leaves_no_delivery_that_could_become_a_failure`, `a_name_that_is_only_mentioned_is_not_erased` and `an_erasure_ends_a_handler_that_sleeps`, in `http/erasures.rs`.

**Failed try.** The first fix emptied the avatar before the delete, and that write timed out behind a handler that held it. Now only the items must go first. See `an_erasure_ends_a_handler_that_keeps_writes_out`.

**Cost.** Such an avatar is absent for the moment between two requests, in which a payment to it would fail.
