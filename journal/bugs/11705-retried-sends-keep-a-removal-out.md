# Bug 11705: sends that were being tried kept a packing or a delete spinning

**Fixed.** A tester saw it on real processes. Every removal timed out, also after a suspension.

**Cause.** A removal gave sends back in slices until few were left. The count included the sends that were being tried, and the slices did not.

**Fix.** A slice that finds no idle send stops some tries, which have had no effect. A slice that does nothing ends the removal with `conflict`. [The design](../removals.md) has the other options.

**Test.** `sends_that_are_being_tried_keep_no_removal_out_and_each_goes_back_once`, in `stories/packings.rs`.

**Cost.** None.
