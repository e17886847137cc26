# One tie for all of a node's shards

A cold read from a shard with no young tie cost about 19 messages: the fetch, three polls and their answers, a tie's question and answer, two answers to the fetch, and a heartbeat's round. With thousands of shards that is the usual case. The floor is two.

| Option | Verdict |
|---|---|
| Poll only two followers, and drop the second answer | Not built. It stays at six or more, and a slow follower would cost a timeout. |
| Never poll, and wait for the owner's next heartbeat | Not built. It adds a round trip, which is 40 ms between zones. |
| **Take a tie from any answer of the node** | Chosen. It costs no message, and changes none. |

A shard's tie needs its followers' confirmation only so that the lease counts from no earlier than the tie. An unconfirmed tie does as well once it is older than the confirmation on which the lease rests, and the owner can check that from the fetch alone.
The fetch names any of the node's reigns, which shows that the reading is of its present start.

A fetch from a node that has answered in the last four seconds now takes two messages. At 2,000 servers and 1,000 cold reads a second each, that should be about 87% of them, for a mean of four. That is an estimate.
Four nearly idle nodes with 256 shards sent 9 messages more for a cold read than for an event that reads nothing, in one run of three seconds. The likely rest is the reader's own shard, which confirms its clock during the fetch as well as after it.

Of 150 seeds' fetches, 1,204 used such a tie. The planted mistake left out the time since the tie. The story `a_nodes_tie_does_not_vouch_for_a_lease_that_a_hidden_pause_has_outlasted` then got an old answer at its first seed.
