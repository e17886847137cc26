# Bug 2005: machines that are cut off together took a revoked token

**Fixed.** A tester of the log showed it on real processes. Three of nine nodes were cut off together, and the others revoked a token. Twenty seconds later it still wrote to a shard of the three.
A review found two plainer ways. A node that had just been cut off took the token for a second after the answer. One that only the director could not reach took it until it next asked a random peer, which is every 20 s among 2,000 nodes.

**Cause.** The answer waited only for enough saved lists to outlast a power cut. A node doubts its list only when it hears no other machine at all.

**Fix.** The answer also waits until no shard has three members that lack the revocation, so every owner that can serve is in touch with a node that has it. Members compare their lists every second.
If any node has not saved it, the answer then waits three seconds more. By then such a node has heard from a member, or has stopped taking tokens.

**Cost.** While a node is down, a revocation or suspension is answered after 3 to 4 s, though it takes effect at once. While three members of one shard are away, a revocation or suspension answers `timeout`.
A tester saw `timeout` too for an operator who revoked its own token while the first node that it tried was paused: the command gave up when a later try was refused, with the real answer a moment away. It now waits for its open tries (`a_token_that_ends_itself_hears_its_slow_answer_though_a_later_try_is_refused`). The libraries and the console have one try open at a time.
Once a world has a revocation, each node sends about eight more small messages a second.

| Weighed or tried | Why not |
|---|---|
| A list needs the word of the director or of a majority, again and again | Every shard would stop whenever those are down |
| The answer waits for every node | It would never come during the loss of a zone |
| Members compare lists even if they have none, or an unproven map | Tried first. Two folders from an earlier world bore each other out. |
| A rotation waits too | Tried. With one node paused and a timeout of 1.5 s, the operator lost both tokens. |

**Machines with no shard's quorum** heard each other, and so went on taking the token for whatever needs no owner, such as `logs`. They cannot tell a cut from the death of the rest. Now a node takes tokens only while one of its shards has an owner, or the director or most nodes vouch for its list.
The price is that `status` needs `--credentials` in such an outage. An owner that is behind with its work stays in office up to 3 s longer beyond a cut, and its followers take the token for that much longer.

**A rotation** is still answered early, since a timeout would lose both tokens. `token rotate` saves the new token, and then revokes the old id, which ends nothing more and waits as any revocation does.

**Tests.** `crates/sim/tests/stories/revocations.rs`, and `nodes_that_are_cut_off_together_take_no_revoked_token` in `stories/tokens.rs`. `a_rotation_saves_its_token_and_then_waits_for_a_node_that_is_away` in `crates/cli/tests/http/tokens.rs`.
The simulator's `bans` had excused every owner that had not heard, and now judges from the answer on.
