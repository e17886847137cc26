# Bug 1104: a backup turned a handler that had outlived its object into `not_found`

**Fixed.** A tester of the operator's tools found it.

A voucher destroyed itself and called a bank. In the restored world the bank paid, and the voucher's key said that nothing had happened.

**Cause.** The backup guessed each such handler's outcome, from a rule that orphans had since outdated.

**Fix.** It saves them like any other, with their creator and life. They are dormant until their id starts or the restore finishes, and then end by the live rules. A handler's times are now set when it is restored, since the clock stands still until the end.

**Cost.** 0.2.0 cannot restore such a handler, and sets it aside. Keeping the guess until `upgrade finish` would have kept the wrong answer.

**Tests.** `a_handler_that_has_outlived_its_object_answers_under_its_key` and the next, in `crates/sim/tests/stories/interrupted.rs`. The first also caught a start that waited for the script of an object which had none.
