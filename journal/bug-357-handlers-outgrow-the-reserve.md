# Bug 357: handlers that have had effects can outgrow the reserve

**Open.**

## How it showed

It is [bug 356](bug-356-old-sleepers-meet-the-budget.md) for handlers that begin under a budget. 120 of them each mark a sale as paid, sleep, and then record 30 KB, in a shard of 2 MiB.
The last ones get `limit` after their effect. A crowd that sends or writes large values at once gets `overloaded` in the same way: on nodes of 1 GiB a creator has about 2 MiB for letters to one shard.
62b93f0 also ends such handlers, but only at their creator's quotas.

## Cause

A handler is admitted before anyone knows how much it will grow, and the reserve is finite.

## What was tried

| Way | Why not |
|---|---|
| Exempt every handler that has had an effect. This was built, and the test passed. | Five creators with eight such handlers each then made nodes of 1 GiB abort, the first within 15 s. Each heir went on with the same handlers, and the shard lost two of its members. |
| Set its most aside before a handler's first effect | One handler can store about 30 MB, which is more than such a node's budget |
| Have the refused turn wait for room | Only a delete makes lasting room, so it could hold its claims and locks for ever |
| Refuse first writes and calls once the reserve is half used | It does not stop those that have begun. It would also let greedy creators stop the calls of others, whose handlers do not grow. |

Only the first was built. For letters, which drain by themselves, waking sleepers more slowly might do. That was not tried.

## Test

`a_crowd_of_sleepers_that_have_had_effects_all_finish` in `crates/sim/tests/stories/budget.rs`, which is marked.
