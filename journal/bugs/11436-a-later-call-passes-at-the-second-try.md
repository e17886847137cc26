# Bug 11436: a later call passes one that waits for over 2 s

**Open.** 0.4.0 has it. A tester found it (`later-write-passes-at-the-second-try`).

**How it shows.** With no fault, one Python client sends two events for one avatar half a second apart, behind a handler that holds the object for over 2 s. Both succeed, and the first takes effect last. By reading, TypeScript does the same.

**Cause.** The library gives its first attempt 2 s, and that becomes the owner's deadline. The owner turns the first call away, and its resend follows the second.

**Remedy.** Await the first call before you make the second.

**A fix to try.** Send the caller's whole deadline, and find a silent node by other means than the attempt's end. Both libraries' tables of faults must then be run.

**Test.** `test_a_call_may_keep_its_place_at_the_owner_for_as_long_as_its_caller_waits`, which is expected to fail. It shows the cause, with a mock.
