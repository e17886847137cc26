# Bug 11311: a revert ended the paid callers of the object that it had closed

**Fixed.** No release has it.

**Cause.** A revert of several writes closes its object in between, and calls then get `refused`. That error had no cause that a paid caller waits out.

**Fix.** It has the cause of a lack of room. So the caller makes its call again, and gives up only after it has kept others waiting for ten minutes.

**Test.** `a_paid_caller_waits_while_its_callee_is_being_reverted`, in `stories/paid_crowds.rs`.
