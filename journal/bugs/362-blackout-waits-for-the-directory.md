# Bug 362: after a blackout, every token waits for an absent member of the directory

**Fixed,** by [lists that most nodes have saved](../lost-disks.md#tokens-while-the-directory-waits). This page is the history up to 7cc21189.

## How it showed

Found by an independent review of bug 11's fix. Nine nodes on loopback were killed, and eight started again. 24 objects were read over HTTP until each answered.

| The node that stayed down | 62b93f0 | Now |
|---|---|---|
| Keeps no copy of the directory | All within 1 s | 15 within 1 s, and the 9 of its shards after 31 s |
| Keeps one | All within 1 s | All after 30 to 31 s |

## Cause

Three restarted members wait 30 s for their fourth, and the directory's shard is no exception. Nodes that have all just started take no token before the director has
spoken, or 40 s have passed, since the power cut may have taken the last revocation from every list but the directory's log.

## What was considered

| Change | Why not |
|---|---|
| The directory does not wait for its fourth | Its shard holds objects too, and two old disks would lose them |
| Nodes trust each other's lists at once | A token that was revoked just before the power cut would work for those 30 s |
| A revocation is answered only once several nodes have synced their lists | It would mend this. It needs acknowledgements from the thread that saves the map, and a rule for whose lists make a quorum while the directory moves. It has not been tried. |
| The directory's three members vouch from their logs, with no owner | Followers hold no state, and cannot tell which of their last entries are committed. Counting those entries could revoke a token at some nodes only, and leaving them out could miss an answered revocation. Two old disks would lack it in any case, which is what the wait is for. |
| The three's best candidate vouches, if no entry past its commit index touches the directory | Two old disks and a member that missed the revocation have equal logs with nothing uncommitted. They would vouch at once, and the revoked token would work until the fourth came. Today it never works, if the fourth comes within 30 s. So this trades the delay for a wrong answer, and was not built. |
| Lists count at once if the director had been quiet before the cut | No node can know that. The list that lacks the last revocation looks like a quiet one. |
| A shorter wait for the directory's shard | It only trades this delay for the loss of bug 11 |

Two more looks found no small change that keeps every revoked token out. One fix is left to try, that of the synced lists. It would make every revocation wait for other nodes' disks, and a mistake in its quorum would revive tokens. Even a full fix would help only the shards that the absent node does not keep, and so none in a cluster of four.

An operator ends the wait by starting the absent node, with an empty folder if need be.

## Test

`after_a_blackout_shards_that_have_their_members_do_not_wait_for_the_directory` in `crates/sim/tests/stories/tokens.rs` is marked as expected to fail.
`after_a_blackout_two_old_disks_of_the_directory_revive_no_token_while_the_fourth_is_awaited`, beside it, holds the case that any fix must keep.
