# Bug 2004: shards have no owner while every link stalls for seconds

**Open.** The simulator's seed 45001687 showed it. Its deadline had been softened, and is 45 s from the storm's end again. The seed no longer draws that weather, so a story does.

One of four nodes is dead, and a tenth of all packets hold up their links. With stalls of up to 0.6 s, shards have an owner 96% of the time or more. At 1 s it is 73 to 86%, and at 2 s at most 1%. They are served again once the network is.

Seed 48002014 misses the same deadline, and seems to be of this kind: one member is lost, and links stall and break all the time. It was not traced further.

**Cause.** Followers stand after 300 ms of silence, and each of the three is needed. Such gaps then come several times in each round trip.

**Tried.** Members waited three of their shortest round trips before a new campaign, if those were over 300 ms. That gained nothing at 2 s, and was taken out. A fixed longer wait would break the promise of a failover within a second.

**Test.** `three_of_four_keep_owners_while_every_link_stalls_for_seconds` in `crates/sim/tests/stories/lost.rs` is marked as expected to fail.
