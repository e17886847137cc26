# Bug 2005: machines that are cut off together took a revoked token

**Partly fixed.** A tester of the log showed it on real processes. Three of nine nodes were cut off together, and the others revoked a token. Twenty seconds later it still wrote to a shard of the three.
A review found two plainer ways. A node that had just been cut off took the token for a second after the answer. One that only the director could not reach took it until it next asked a random peer, which is every 20 s among 2,000 nodes.

**Cause.** The answer waited only for enough saved lists to outlast a power cut. A node doubts its list only when it hears no other machine at all.

**Fix.** The answer also waits until no shard has three members that lack the revocation, so every owner that can serve is in touch with a node that has it. Members compare their lists every second.
If any node has not saved it, the answer then waits two seconds more. By then such a node has heard from a member, or has stopped taking tokens.

**Cost.** While a node is down, a revocation or suspension is answered after 2 to 3 s, though it takes effect at once. While three members of one shard are away, a revocation or suspension answers `timeout`.
A tester saw `timeout` too for an operator who revoked its own token while the first node that it tried was paused: the command gave up when a later try was refused, with the real answer a moment away. It now waits for its open tries (`a_token_that_ends_itself_hears_its_slow_answer_though_a_later_try_is_refused`). The libraries and the console have one try open at a time.
Once a world has a revocation, each node sends about eight more small messages a second.

| Weighed or tried | Why not |
|---|---|
| A list needs the word of the director or of a majority, again and again | Every shard would stop whenever those are down |
| The answer waits for every node | It would never come during the loss of a zone |
| Members compare lists even if they have none, or an unproven map | Tried first. Two folders from an earlier world bore each other out. |
| A rotation waits too | Tried. With one node paused and a timeout of 1.5 s, the operator lost both tokens. |
| `token rotate` saves the new token, and then waits | Weighed only. It helps no caller of the route, and a rotation would newly fail while three members of any shard are away. |
| Nodes that reach no shard's quorum take only the cluster's secret | Weighed only. `status` and `logs` with a token would stop in just the outages that they are for, where they work in 0.2.0. |

**Left.** Machines that are cut off together with no shard's quorum cannot tell that from the death of the rest, when an operator needs `status` and `drain --lost`. They take the token for whatever needs no owner. But `drain --lost` now needs over half of the nodes, so a side that can do it has a node with the revocation.
A rotation is answered as soon as before, so its old token works at a node that has yet to hear, and on any shard that serves beyond a cut.

**Tests.** `crates/sim/tests/stories/revocations.rs`. The simulator's `bans` had excused every owner that had not heard, and now judges from the answer on.
`nodes_that_are_cut_off_together_take_no_revoked_token` in `stories/tokens.rs` is marked as expected to fail.
