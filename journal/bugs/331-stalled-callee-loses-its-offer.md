# Bug 331: a start's callee lost its offer with a turn that was undone

It came with the fix of [bug 60](60-start-never-succeeds.md), and no release has it.

**How it showed.** An `_init` called a shop with an offer. The shop took the payment in a turn that then failed for an outage. Once that had healed, the same trade
got "the offer covers only one trade", though nothing had been paid, and the object stayed closed.

**Cause.** A stall undid the turn's trade, but left the offer marked as used. Until then only starts had stalled, and they have no offers.

**Fix** (`stall`, in `owner/stalls.rs`). The mark goes back with the turn, as it does when a turn runs again for a rival.

**Tests.** The two of this number in `crates/cli/tests/bugs/starts-recover.test.luau`.

**Cost.** None.

**Independent review.** A callee that tries its offer up to three times, in saved turns and in undone ones, was paid once, also after a crash.
