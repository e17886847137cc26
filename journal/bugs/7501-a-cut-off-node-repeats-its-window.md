# Bug 7501: a node that is cut off repeats its window of subscriptions at every reset

**Fixed.** It cost frames and CPU, and gave no wrong answer.

**How it showed.** Seed 7621111 fails `gallery` on e5706467, and with the same digest after bug 7500's fix. A node with 1,440 watches was cut off for 1.5 s, and asked 12,108 questions where 11,815 are allowed.

**Cause.** This seed reports a reset 55 ms after each lost frame. A reset makes every unanswered subscription count as lost, and `resend_pins` then sends the whole window again. That is lost too, which brings the next reset.
The trace shows a round about every 60 ms, until the node steps down after 480 ms. Seven such rounds and the subscriptions after healing fit the count, but the trace does not list what a lost frame held.
A round is no larger than the window, `due_per_step`, and nothing but `RESET_INTERVAL` paces the rounds.

**Fix.** Lost pins wait again, and their shard's window is one pin wide until a first view comes from it. That costs one round trip after a loss.
A pin now also joins its present shard's window before it is asked for, so the silent half of a split cannot take the other half's only place.

**Test.** The story `subscriptions_that_are_lost_again_and_again_go_one_at_a_time` drops every subscription of 1,200 watches for three seconds.
