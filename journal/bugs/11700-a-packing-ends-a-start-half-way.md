# Bug 11700: a packing saved half of an `_init`

**Fixed.** A tester saw it on real processes. Ten of ten pets lost their savings.

**Cause.** A packing had a delete's right to pass any start, although it keeps `saved`. A delete also passed a healthy start, against the manual.

**Fix.** A packing waits for any start that has saved a turn, also one that sleeps or has stalled. A delete passes only a start that is broken. [The design](../removals.md) has the other options.

**Test.** `a_packing_waits_for_a_start_that_is_half_done`, `a_start_keeps_a_packing_out_for_a_minute_at_most` and `a_delete_waits_for_a_healthy_start`, in `stories/packings.rs`.

**Cost.** A thing whose start has failed half-way is packed only a minute after the first try. Its item then has what that start had saved, under the old version.
