# Bug 11308: a handler that 0.3.0 had suspended got another result from a shift

**Fixed.** A tester of upgrades found it on real processes, by comparing 18,000 odd calls on both releases.

**How it showed.** A lottery shifted by a 32-bit hash, and slept. After the upgrade it ended with "took another path". So did one that had kept the error of `store:head()`.

**Cause.** The fix of [bug 10200](10200-a-shift-by-two-to-the-31.md) changed a result, and 0.4.0 added a suggestion to that error. Neither had a quirk, and the notes of both releases have the same first byte.

**Fix.** A replay that has gone astray is tried once more with both quirks, and then keeps them.

**Test.** `a_handler_replays_with_the_shift_and_the_suggestion_that_its_release_gave`, in `script`'s `tests/engine/releases.rs`.

**Cost.** A replay that must fail takes twice as long.
