# Bug 5401: two callees handed a gate back and forth, and their circle was never parted

**Fixed.** A tester of paid calls noticed it, and the simulator repeated it.

**How it showed.** Paid shops called each other in rings. Beside the `conflict` that parts a circle, about 3% of sales got `timeout`, or `conflict` after their callee had run 1,000 times.
Everything behind those stood still for a second or more.

**Cause.** A and C each hold their object and call B. A's callee needs C, and C's callee needs A. The first takes the gate of B and knocks. A tracer finds the circle, and has it let go for the second, which costs nothing.
That one knocks, and has to let go for the first. Each parting looked free, so none that costs anything was ever chosen.

**Fix.** A letter counts how often a holder has let go for it, only for it to let go for another letter. After three times no holder does so, and the circle is parted in the next best way (`gate/partings.rs`).
A knock is then waived, so the call is served if its callee can pass.

| Other ways | Why not |
|---|---|
| Count how often a holder lets go | One at a busy object does so for many letters, and each of those finishes |
| Count how often a letter is let in | It may be giving way to older knocks elsewhere, which finish |

The model of the rule has no such count and no such case. The fix only changes which of its partings is chosen.

**Tests.** `a_crowd_of_paid_calls_in_rings…` and `two_callees_that_need_each_others_callers…`, in `stories/circles.rs`.

**Cost.** None. The simulated crowd makes three to five times as many sales.
