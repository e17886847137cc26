# Bug 3401: a long turn failed at its end, where no `pcall` could catch that

**Found by** a tester of the core.

**How it showed.** A paid handler burned ore inside `pcall`, and then worked for a few milliseconds. A rival's transfer reserved the ore between two of its slices. Three or four sales in 100 ended half-way with `conflict`.

**Cause.** A preempted turn's burns, destroy, spawns and standing offers are checked again when it ends. A failure there ended the handler.

**The fix.** The turn runs again, as a paused one always has (`is_spoiled`). It then waits for the verdict, or gets the error at its call.

**Tests.** `a_long_turn_runs_again_if_a_rival_spoils_its_action_between_two_slices` in `stories/paid.rs`.

**Cost.** Another run of such a turn.
