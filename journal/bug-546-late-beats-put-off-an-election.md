# Bug 546: a deposed owner's late messages put off the election

**Open.** It is a delay, and no wrong answer.

**How it showed.** Found by a sweep of seeds. In seed 16006854 a write waited 1,074 ms for a failover, where the promise is a second.

**Cause.** The owner was cut off for 262 ms, and its links came back one by one. It stepped down at 4,718 ms. Two followers got its old beats and entries only from 4,917 ms, just before an election, and gave no vote in that.
A follower that has just heard an owner votes for no one until that lease would have ended, so the next owner came 350 ms later.

**Left to try.** The old owner was itself canvassing by then, which shows that it holds no lease. Its followers could take that as release from their promise. No fix has been tried, since leases rest on this rule.

**Test.** That seed, marked, in `crates/cli/tests/sim.rs`. It has no story, so a change of timing can hide it.
