# Bug 530: a caller that was turned away applied after its deadline

**How it showed.** Found by an independent tester, on real processes. A handler's call was turned away with nothing done, and the handler then stood in line for the gate. Its request timed out, and it applied 2 s later, 10 times of 10.

**Cause.** A call is an effect, which ends a handler's deadline. Turning the call away took back the effect, but did not bring back the deadline.

**Fix.** The handler keeps the deadline aside, and gets it back when it starts again.

**Test.** `a_caller_that_is_turned_away_keeps_its_deadline` in `stories/locks.rs`, seen failing first.

**Cost.** None.

**Independent review.** A tester found that the first fix crashed the node, if an avatar's event was turned away after its deadline. It ended the handler under its new id before its place in the avatar's line had been carried over.
The two steps have changed places. `an_avatars_event_that_is_turned_away_after_its_deadline_ends_there` panics without that.

On real processes, the first case and its variant applied late in 0 of 20 runs of b92f5080. The crash needed the Rust client, and came in both aimed runs. It did not come in one run of a80f60ca, or in ten runs of random scripts with avatars' events and short deadlines.

**Independent review.** After the second fix, none of 20 late requests applied on real processes. The crash needs a client that keeps order, and was not tried again in this review.
