# Bug 4202: a restore left an empty roster behind

**Fixed.** The story of a random world and its restore found it, with seed 95 of `so_do_they_if_other_letters_wait_behind_a_send_that_is_tried_again`. The restored world had one hidden object more. No client could see it.

**Cause.** A region's roster goes when its last avatar does, unless a restore has yet to start it. If a restored letter took that avatar off meanwhile, nothing looked again.

**Fix.** The start looks.

**Cost.** None.

**Test.** `a_roster_that_is_emptied_during_a_restore_is_removed`, in `crates/sim/tests/stories/continued.rs`.
