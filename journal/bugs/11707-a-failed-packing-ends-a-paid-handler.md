# Bug 11707: a packing that failed had ended a paid handler

**Fixed.** A tester saw it on real processes. A buyer paid and got no bread, and the oven stayed.

**Cause.** A seal made every `world` call of the thing raise `refused`.

**Fix.** A seal refuses nothing. The thing's work waits until the packing has ended, or for a second after its last step. [The design](../removals.md) has the other options.

**Test.** `a_packing_that_fails_has_refused_nothing_and_ended_no_handler`, in `stories/packings.rs`.

**Cost.** Reads of a sealed thing wait too. A thing that changes all the time cannot be packed while a vote takes over a second.
