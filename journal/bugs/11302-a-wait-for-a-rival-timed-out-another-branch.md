# Bug 11302: a wait for a rival timed out another branch's trade

**Fixed.** A tester of handlers found it on real processes.

**How it showed.** One branch of a `world.all` waited in rank for seconds. Another branch's trade then raised `timeout`, although its party had agreed at once. The books showed a prize that the player never got.

**Cause.** While a turn is undone, its handler takes no other answer. The vote lapsed again and again, and the trade's clock ran on.

**Fix.** A trade that has its votes is not late, and has its time anew if they lapse. If its handler could not take the next votes either, the trade is dropped, and asks again when the undone turn runs. So it keeps no items on hold meanwhile.

**Test.** `a_wait_for_a_rival_times_out_no_other_branch`, in `stories/paid_crowds.rs`.

**Cost.** One more round trip after such a wait.
