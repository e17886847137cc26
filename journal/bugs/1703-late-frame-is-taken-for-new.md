# Bug 1703: a late frame is taken for a new one, and a new one for late

**Fixed.** Found by testers of presence and of the known issues.

- A frame that comes over a second after its successor puts avatars back, and a sensor reports a visit that never was.
- However long after a failover a game server begins to count anew, sensors ignore its first second.

**Cause.** A frame does not say which run of its game server made it, so the owner guesses by time. It takes a lower number after a quiet second. A new owner's sensors skip inherited numbers for a second from its first frame (`Group::sweep`).

**The first fix.** After a quiet second, a lower number was taken only if it did not fit the run so far (`owner/regions/runs.rs` in b9587499): it is the run's first number, or at most half of that, or has other positions than that number had. Any other is refused until such frames have kept coming for a second. At first that took three refusals too, which a tester showed to cost a slow sender nine seconds.

A sensor now skips inherited numbers only in frames that were first sent before the reign began, or that arrive in its first two seconds.

**What was considered.** Frames that name their sender's run need no guess. But game servers that follow the released manual name none, and both testers' cases are of that kind.

**Tests.** `stories/frame_numbers.rs`.

**Cost.** A hash of each frame, and 2 KiB for each region. A game server that begins again in the middle of its old numbers can lose a second of positions.

**The second fix.** A frame can now say when it was sent, on its shard's clock, and the Python and TypeScript clients do. A lower number is then late if it was sent before the newest arrived. A new owner refuses a frame from before its reign once that is 2 s old. The time is a header, and a key on the wire, so nodes of 0.2.0 ignore it. A run's name would not have helped a new owner. `GET …/key` gave a time up to 30 s old, and now gives the present.

It costs a client one more request for each region and minute. `frames.test.js` shows it for both clients. The Rust client's session already keeps its frames in order.

**The third fix.** With no time, a late copy of a run's first frame is byte for byte what a restarted server sends, so no rule can refuse the one and take the other. The guess is now deleted, with its hash and its 2 KiB. A frame with no time is taken only if its number has risen.
That does not help an owner that has had no other frame, so HTTP requires the time once the upgrade is finished. The gateway cannot supply it, since that would make a copy that a proxy has held look new.

The Rust client stamps each frame with the moment at which it was handed over (`session/frame_clock.rs`). A request's own `born_ms` could not serve: it is a reading up to 30 s old, so an idle server that took a region over would have looked late. Nor could the moment of sending, since a frame may have waited out a cut in the client.

A game server's reading runs ahead after an outage, in which the shard's clock stood still, and its late frames then seem young. So a lower number must also bear a later time than the newest frame did. A server that restarts just after an outage may therefore wait for as long as the outage lasted.

The simulator's check of sensors no longer excuses a frame that is over a second late.
