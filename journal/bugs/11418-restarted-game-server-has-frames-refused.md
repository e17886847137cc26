# Bug 11418: a restarted game server had its frames refused

**Fixed.** 0.4.0 has it. A tester found it (`clients-8/restarted-game-server-has-its-frames-refused`).

**How it showed.** After an outage of 25 s, its positions got `conflict` for 23.5 s.

**Cause.** The shard's clock had stood still, so the earlier process's `Frame-Time` was ahead of it, and outdated every lower number.

**Fix.** The newest frame's time does not outdate a frame whose own time is within half a second of the shard's clock.

**A failed try.** Keeping the lesser of a frame's time and the owner's let in late copies from a sender whose reading was ahead.

**Test.** `a_frame_whose_time_ran_ahead_of_the_shard_keeps_no_later_sender_out`.

**Cost.** A late copy from such a sender is taken if it is the first frame after a quiet second, and its delay matches the sender's lead within half a second.
