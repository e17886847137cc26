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

**The second fix.** A frame can now say when it was sent, on its shard's clock, and the Python and TypeScript clients do. A lower number is then late if it was sent before the newest arrived. A new owner refuses a frame from before its reign once that is 2 s old. The time is a header, and a key on the wire, so nodes of 0.2.0 ignore it. A run's name would not have helped a new owner. `GET …/key` gave a time up to 30 s old, and now gives the present.

It costs a client one more request for each region and minute. `frames.test.js` shows it for both clients. The Rust client's session already keeps its frames in order.

**Left.** With no time, a late copy of a run's first frame is byte for byte what a restarted server sends, and the released manual says that such a server's frame is taken. No rule can refuse the one and take the other. The same holds for a late frame at an owner that has had no other, and for the later of two late frames that are a second apart. One test is marked for the first case.

A gateway's own second try, after a second with no owner, is such a frame too. It cannot supply the missing time, since that would make a copy that a proxy has held look new.
