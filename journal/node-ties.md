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
Four nearly idle nodes with 256 shards at first sent 9 messages more for a cold read than for an event that reads nothing. That was one run of three seconds.

Of 150 seeds' fetches, 1,204 used such a tie. The planted mistake left out the time since the tie. The story `a_nodes_tie_does_not_vouch_for_a_lease_that_a_hidden_pause_has_outlasted` then got an old answer at its first seed.

## The count

These are the messages that a read adds to an event, on nine idle simulated nodes at `8781c8b4`. Each figure is the fewest of twelve tries, which leaves heartbeats out. Round trips of 0.4 and 5 ms gave the same.
The reads were fresh ones. If owners are over 3 ms away, a read with a bound also has the reader's shard confirm its clock during the fetch, which is one more round if that shard is idle.

| The owner's node last answered this one | Messages |
|---|---|
| Within four seconds | 2: the fetch and its answer |
| Earlier, or never | 15 |

So the goal of four is met for a known node, and missed for a stranger. Each of a stranger's 13 further messages has a cause:

| Messages | Why they stay |
|---|---|
| The owner's round to three followers, and their answers: 6 | A pause that the owner's clock hides would let a deposed owner answer. With no tie, only followers can rule that out. A busy owner sends that round anyway, for all its shards and readers at once. |
| Three polls and their answers: 6 | They do the same check beside the fetch, which saves the reader a round trip. Polling two would make one slow follower cost that trip. |
| The second answer: 1 | It serves a reader that cannot reach the followers. |

Either set of six would do alone, which makes 8 the floor for a stranger. Dropping the polls costs every such read a round trip. Dropping the owner's round makes a reader that hears no follower wait for the next heartbeat.
With `--clocks-count-pauses`, no pause is hidden, and no reader polls.
