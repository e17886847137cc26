# Bug 1108: a restore delivered a refused send after later ones

**Fixed.** A tester of backups found it.

A send was refused since its target did not exist yet, and the cut came before its sender had heard. The restored target ran it after later sends.

**Cause.** A restore posted such a send again, so that its sender would learn of the refusal. By then the reason was gone.

**Fix.** The file already had the refusal. The restore now puts the send on its sender's list of failures, also from older files that have it. It keeps the refusals in memory meanwhile.

**Test.** `a_send_whose_refusal_was_on_its_way_does_not_run_after_a_later_one`, in `crates/sim/tests/stories/continued.rs`.
