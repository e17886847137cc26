# Bug 1703: a late frame is taken for a new one, and a new one for late

**Open.** Found by testers of presence and of the known issues.

- A frame that comes over a second after its successor puts avatars back, and a sensor reports a visit that never was.
- However long after a failover a game server begins to count anew, sensors ignore its first second.

**Cause.** A frame does not say which run of its game server made it, so the owner guesses by time. It takes a lower number after a quiet second. A new owner's sensors skip inherited numbers for a second from its first frame (`Group::sweep`).

**What was considered.** Frames that name their sender's run would mend both. That changes the protocol and each client.

**Tests.** `stories/frame_numbers.rs`, marked as expected to fail.
