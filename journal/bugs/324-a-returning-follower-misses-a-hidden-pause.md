# Bug 324: a follower that had long been silent let a hidden pause pass

**How it showed.** A review of [bug 323](323-restarted-followers-miss-a-hidden-pause.md)'s fix paused a follower for 25 s. In the last 500 ms of that, the owner's machine was frozen with its clock, and a second follower failed.
The owner's script then read a replica that was past its bound of 300 ms.

**Cause.** An owner allows for drift, so what it knows of a follower's clock wears off by a fortieth of the time since it was heard. After 25 s that hides 625 ms. The returning follower showed no loss, and counted as vouching for the clock.

**Fix.** A follower whose echoes were over 500 ms behind the last confirmed step is treated as one that has restarted (`log`'s `group/lost_time.rs`).

The silence is measured against the other followers, and not by the owner's clock. Otherwise one long step would make all three seem to have been away, and depose the owner.

**Test.** `nor_does_one_that_has_long_been_silent`, in `crates/sim/tests/stories/hidden_pause.rs`. Without the fix all five of its reads are old. The first draft woke the follower 100 ms early, which let it see the rest of the pause, and so passed.

**Cost.** A shard also changes owner if one follower comes back and another restarts or comes back, with no step confirmed in between.

**Independent review.** By reading, both kinds of answer compare clocks before they count for a lease, and a follower that works through old beats stays unsure until a later step is confirmed. One slow follower deposes no owner. No fault was found.
