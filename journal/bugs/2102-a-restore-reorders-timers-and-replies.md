# Bug 2102: a restore reordered tied timers, and large replies

**Fixed.** The simulator found the timers, with seed 81000205, and a tester of backups the replies. Eight replies came as 2, 4, 6, 8, 1, 3, 5, 7, where the odd ones were large.

**Cause.** Timers that tie fire in the order of their arrival, and one object's could be in several batches, which go in any order. A restored call joins its callee as a resend of a key, and resends with large outcomes waited in a queue that small ones passed.

**Fix.** No batch ends among one object's timers, and what a batch leaves of them is sent again as one. A key's first resend is answered at once. Queueing the small ones too would have let calls with no key pass both.

**Cost.** A batch can hold all 10,000 timers of an object. One more copy of a large outcome can be logged in its handler's last step.

**Tests.** `timers_that_tie_keep_their_order_though_they_fill_several_batches` and `replies_with_large_and_small_results_keep_their_order`, in `crates/sim/tests/stories/continued.rs`.
