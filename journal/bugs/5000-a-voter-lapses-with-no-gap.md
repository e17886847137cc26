# Bug 5000: a new owner missed its voter's lapse, and writes were lost

**Fixed.** A review of the last change to the fix of [bug 4000](4000-a-deposed-owner-ends-a-lapse.md) found it, and the log's simulator showed it. That change had made it. It was not tried on real processes.

Among four, X was cut off just as it took office, and its patience kept it there. Its voter P ran on, hearing no one, while P's twin saved changes with the other two. Those three ended, P's links healed, and a third member started on an old disk.
X took P for a witness, and served without the changes.

**Cause.** X doubted a voter only if its messages showed a gap since the vote. A link that holds messages up and then delivers them all, as TCP does, leaves none.

**Fix.** X no longer guesses. The answer to a roll call says whether its sender is proven and has not lapsed. A voter whose first answer does not say so is doubted like any peer that returns.

**Cost.** One more byte in that answer, which 0.2.0 is never sent. If the roll call is overtaken, an owner that needs a restarted member has to be elected again.

**Tests.** `a_voter_that_has_heard_no_one_since_its_vote_is_no_witness_beside_its_owner` in `crates/log/tests/log/twins.rs`, and `run_a_twin_beside_a_new_owner` in `aimed.rs`, whose seed 39 loses entries without the fix.
