# Bug 2101: a backup held half of a resumption

**Fixed.** A tester of the operator's tools found it on real processes. Restored with `--keep-tokens`, a creator was suspended though the list named no one. A rotation in the same few milliseconds would leave a live token off the list.

**Cause.** The marks came from the cut, and the lists of tokens and suspensions were read after it.

**Fix.** `Backup::Lists` reads both from the cut's own ledger. A world that is still in 0.2.0's format has no such request, and is backed up as by that release.

A first fix read the lists before and after the cut, and let the marks decide. It missed a creator with no token who was suspended and resumed between the readings.

**Cost.** The directory's owner encodes the lists once for each backup, in one step.

**Test.** `a_cut_lists_the_creators_that_were_suspended_at_its_moment`, in `crates/sim/tests/stories/continued.rs`.
