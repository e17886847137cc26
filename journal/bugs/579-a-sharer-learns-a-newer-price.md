# Bug 579: a handler that shared a field recorded a newer price, and lost it

Found by an independent tester. It came with the second fix of [bug 536](536-a-door-serves-one-at-a-time.md). 62b93f0 has it too, as part of bug 462.

**How it showed.** Two handlers read price 1, waited, and set a field. One read the board again after its wait, or got the price from a call, and recorded 2. The slower one then recorded 1, in 10 of 10 runs.

**Cause.** Handlers shared the field by what their first turns had seen. That assumed that plain code learns nothing later, but it may read another object, and a call has a result.

**Fix** (`claim_for_views`, in `owner/claims/views.rs`). Only a handler that has no read ahead, and no call or trade, shares. That includes its own fields and keys, since a tester showed that a watch can put a newer price there. Sharing among handlers that have viewed different objects is undone.

**Test.** The cases of a later read, a field and a call's result in `crates/cli/tests/bugs/crowds-at-a-door.test.luau`. All three failed without the fix.

**Cost.** A door that reads a switch and calls its visitor, or counts after its write, or reads each visitor's pass, serves one at a time again.

**Independent review.** On 5595b83c the newer price stood in 70 of 70 runs, with seven kinds of rival.

**Independent review.** On 5595b83c the newer price stood in 80 of 80 runs of ten more rivals, which read in a function, count, sleep, write again or copy a key. But a sharer can still copy a field of its own object, in which a watch has put the newer price. The slower one overwrote that in 10 of 10 runs, as on 62b93f0, and in none on 84252f0a.

**Independent review.** On bab7c241 the copied price stood in 10 of 10 runs, and in 78 of 78 with thirteen ways to read a field or key after the wait. Four of those lost it on 5595b83c.
A door that reads any field after its write, even one that never changes, served 16 or 17 of 200 at 40 ms, as on 84252f0a, against 200 on 5595b83c. It served all 200 if it read the field first.
