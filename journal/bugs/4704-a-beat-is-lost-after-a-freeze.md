# Bug 4704: a repeating timer lost its beat at a takeover after a freeze

**Fixed.** The simulator's `phase` showed it in about one seed of 3,000: 101006748 and 101009387 at db3fe5cb, and 93006197. Every later tick was late by up to a second.

**Cause.** A new owner kept the beat only if its own measure of the gap was at most 300 ms over its members'. But theirs is no upper bound.
It is short if the owner's machine has just been frozen, since their readings are carried forward on its clock. It is short too if the last owner logged their time from delayed frames.

**Fix.** That test is gone. A beat still moves by a second at most, which is what the manual has always allowed for one wrong wall clock.

**Weighed.** Adding a fresh jump of the wall clock to the members' time would have mended only the first way.

**Test.** `an_owner_whose_machine_froze_as_it_was_elected_keeps_the_beat` in `stories/stops.rs`. Without the fix its tick is 575 ms late. The three seeds pass.

**Cost.** A new owner whose wall clock is fast by 0.3 to 1 s now brings the beat forward by that, until the next takeover. Before, it put the beat back by the length of the gap. Other timers and sleeps are not moved.

**A second look** kept the fix. The manual of 0.2.0 allows that move, and does not allow a beat to be lost with no wrong clock. A guard on the new owner's clock alone would stop the move forward but not the move back, so each round trip would lose that much for good.
`a_wall_clock_that_is_off_by_under_a_second_leaves_nothing_early_once_its_node_has_handed_back` shows that the moves do not add up. A slow clock can still cost a beat up to a second at each takeover, as in 0.2.0.
