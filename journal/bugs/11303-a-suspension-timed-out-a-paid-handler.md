# Bug 11303: a suspension timed out a paid handler's write or call

**Fixed.** A tester who ran a small studio found it on real processes. 0.3.0 has it too.

**How it showed.** A forge took 5 coins, and its creator was suspended. The handler sent to a board and then called it. The call timed out behind the send, and the player got no sword.

**Cause.** A send waits for the end of a suspension, and its sender's later letters stay behind it. Their owner sent no word of that.

**Fix.** Such a lane counts as a line that moves, so the handler finishes after the suspension.

**Not chosen.** To run the send. Two objects that each send and then write could keep each other running through any suspension.

**Test.** `a_send_that_waits_for_the_end_of_a_suspension…`, in `stories/paid_crowds.rs`.

**Cost.** The handler keeps its object until the creator is resumed, and so does a paid handler that has called it.
