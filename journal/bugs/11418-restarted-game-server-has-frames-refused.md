# Bug 11418: a restarted game server had its frames refused

**Fixed.** 0.4.0 has it. A tester found it (`clients-8/restarted-game-server-has-its-frames-refused`).

**How it showed.** After an outage of 25 s, its positions got `conflict` for 23.5 s.

**Cause.** The shard's clock had stood still, so the earlier process's `Frame-Time` was ahead of it, and outdated every lower number.

**Fix.** The owner keeps the lesser of a frame's time and its own.

**Test.** `a_frame_whose_time_ran_ahead_of_the_shard_keeps_no_later_sender_out`.

**Cost.** None.
