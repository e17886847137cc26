# Bug 11754: an `_upgrade` in the manual's style closed placed things

**Fixed.** A tester saw it on real processes. It met nil in a field that `_init` sets, and the thing stayed closed.

**Cause.** Since the fix of bug 11701, `_upgrade` runs on an older item before `_init`.

**Fix.** If that `_upgrade` fails with `script_error` and has had no effect, `_init` runs without it, as in 0.4.0.

**Test.** `an_upgrade_that_needs_what_an_earlier_init_has_set_closes_no_placed_item`, in `stories/packings.rs`.

**Cost.** Bug 11756.
