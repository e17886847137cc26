# Bug 392: two calls to one's own object were taken for a circle

**How it showed.** In seed 11508561 a handler checked its stock and called its own object to change it. That call raised `conflict` after its effect, though no objects called each other.

**Cause.** A call that is about to give up makes the holder in its way let go, if that holder is calling the call's sender (`break_mutual_wait`). A rival's call to the same object passed that test, if the holder's own call had not yet begun.
The rival's call then changed what the holder had checked, so no order was left for the holder's call. It takes a timeout that is short beside the time to save a turn. 62b93f0 has no such rule.

**Fix.** The rule no longer applies to a holder that calls its own object (`owner/claims/circles.rs`). The rival's call gives up, with no effect.

**Test.** `crates/sim/tests/stories/calls_to_oneself.rs`. Without the fix it fails with the seed's error.

**Cost.** If the holder's call does wait for the rival's caller, as for its lock, the rival's call now gets `conflict` where it could have been let in.

**Independent review.** 204 new races of locks and calls to one's own object were run, and each ends alike before and after the fix. 96 more were run after it, with slow followers and timeouts from 4 ms.
There the holder's call always succeeded, also where it needed the rival's lock. None showed the cost above. The first races found [bug 422](422-lock-and-gate-wait-for-each-other.md), which is older.
