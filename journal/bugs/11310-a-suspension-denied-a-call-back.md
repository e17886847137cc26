# Bug 11310: a suspension denied a call back to a paid handler

**Fixed.** A tester of backups and suspensions found it on real processes.

**How it showed.** A paid handler called the operator's forge with `hold = false`, while its creator was suspended. The forge asked the shop for its recipe, and got `denied`.

**Cause.** Only a call back that a holder waited for could pass the suspension.

**Fix.** It passes if any of the object's handlers waits for it.

**Test.** `a_suspension_lets_a_call_back_reach_a_paid_handler_that_does_not_hold`, in `stories/paid_crowds.rs`.

**Cost.** A call to a suspended creator's object looks at that object's handlers.
