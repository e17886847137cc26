# Bug 66: one buyer in many trades collapsed, and a large trade starved

**Partly fixed.** Under a flood on real processes, a few purchases still time out, and other buyers can be refused.

An object has room for 1,024 holds. Past that every trade was told to ask again, without limit, so the asking crowded out the work and most timed out.
And a large trade that found its items reserved by small ones never got its turn, since newer small ones kept taking what came free.

Both came from one thing: a trade that must wait only asks again after a pause, and nothing ordered or counted those that did. `owner/scarcity.rs` now does.

- An object that has had no room 1,024 times in 50 ms refuses further trades as `overloaded` for the rest of that time.
- Each object remembers its oldest waiting trade, and newer ones leave enough for it. That begins only once every trade from before it has its verdict.
  Until then it may be waiting for a failed server, and would spread that wait to trades that do not need it.

A queue of all waiting trades at the object was not built. It would have to outlive failovers on both sides, or be rebuilt by the same asking.

The tests are in `crates/sim/tests/stories/scarcity.rs`. The simulator no longer excuses a trade that times out while its rivals succeed.

The cost is that small trades wait for a round trip or two behind a large one. If a server fails just then, they wait until the large one times out.

An independent review tried a script's large trade behind small ones, as buyer and as seller and through crashes. All 16 cases held on three seeds, and 62b93f0 fails them all.

It also reran the one buyer's load, with five nodes and the driver on two cores. Items were conserved, and the collapse is milder but not gone.
At 40,000 purchases a second 2,706 were served (6 under 62b93f0), against all of 10,000. Up to 5% still timed out, and at three of the seven loads other buyers were still refused.
At 5,000 a second and 40 ms between nodes, the buyer's median was 179 ms (133 ms under 62b93f0).

On sixteen cores the buyer was served about 3,400 to 4,500 a second at every load past 10,000, and at 10,000 with 40 ms between nodes. Up to 2% of its purchases timed out. At 40,000 and
100,000 a second, 7% and 25% of other buyers' were refused, as a shard that is throttled refuses all of one client's requests alike. That cause is a guess.
Three floods in the simulator, of up to 10,500 a second at 300 stalls, showed neither fault. So what is left has no marked test yet.
