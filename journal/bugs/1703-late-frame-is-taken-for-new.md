# Bug 1703: a late frame is taken for a new one, and a new one for late

**Partly fixed.** Found by testers of presence and of the known issues.

- A frame that comes over a second after its successor puts avatars back, and a sensor reports a visit that never was.
- However long after a failover a game server begins to count anew, sensors ignore its first second.

**Cause.** A frame does not say which run of its game server made it, so the owner guesses by time. It takes a lower number after a quiet second. A new owner's sensors skip inherited numbers for a second from its first frame (`Group::sweep`).

**Fix.** After a quiet second, a lower number is taken only if it does not fit the run so far (`owner/regions/runs.rs`): it is the run's first number, or at most half of that, or has other positions than that number had. Any other is refused until such frames have kept coming for a second. At first that took three refusals too, which a tester showed to cost a slow sender nine seconds.

A sensor now skips inherited numbers only in frames that were first sent before the reign began, or that arrive in its first two seconds.

**What was considered.** Frames that name their sender's run need no guess. But game servers that follow the released manual name none, and both testers' cases are of that kind.

**Tests.** `stories/frame_numbers.rs`.

**Cost.** A hash of each frame, and 2 KiB for each region. A game server that begins again in the middle of its old numbers can lose a second of positions.

**Left.** A late copy of a run's first frame is byte for byte what a restarted server sends, so it is taken after a quiet second. So is a late frame at an owner that has had no other. So is the later of two late frames that are a second apart. One test is marked for the first case.
