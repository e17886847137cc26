# Bug 11509: a packing after a killed `revert` dropped what the thing had saved

**Fixed.** A tester of the fixes found it. The fix of [11751](11751-a-packing-kept-a-reverts-mark.md) caused it, so no release has it.

**How it showed.** A `revert` died while it had a thing closed. A minute later a packing succeeded, and gave the item the `saved` from its placing, so 500 that had been spent came back. A script whose own `state_version` was among the marks lost its `saved` in the same way.

**Cause.** The mark hides the version of `saved`, and the packing chose the last `saved` whose version it knew. It had to go on, because a maker could set such a mark.

**Fix.** A closed thing cannot be packed. Only an operator can set a mark, and a deploy refuses such a `state_version`. The wait for a revert and the fallback are gone.

**Cost.** After a killed `revert`, the thing cannot be packed until an operator runs it again.

**Test.** `a_packing_is_refused_until_a_revert_has_finished_and_no_maker_can_close_a_thing` in `stories/packings.rs`. It replaces a story that required the loss.
