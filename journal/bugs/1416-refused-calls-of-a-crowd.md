# Bug 1416: calls that a full shard had refused ended their handlers

**Found by** a tester of the known limits.

**How it showed.** A shop took a coin and called an archive with `hold = false`. The archive's shard was full, and 202 of 500 coins bought nothing.

**Cause.** To keep an object's letters in order, only its very last letter was made again.

**The fix.** The refused letters from one object to one target form a line, and go again in order (`letters/refused.rs`). Meanwhile new letters on that way get `overloaded`, or wait if their handler has had an effect. Two older stories expected a later write to win at once and the first to be given up. They now expect that only of a write that was already on its way. [Bug 2400](2400-refused-call-is-passed.md) has what is left.

**Tests.** `a_crowds_refused_calls_are_made_again_in_order_and_new_ones_are_refused_meanwhile` in `stories/room.rs`.

**Cost.** Such a way stays closed for up to 10 s after room is made.
