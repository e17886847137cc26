# Bug 356: a release's sleepers ended half-way under the new budget

## How it showed

62b93f0 stored a shard with 104 MB in stores and 3,000 sleepers that had each had an effect. It was opened on five nodes of 1 GiB, whose budget is 25 MiB.
When each last turn added 8 KB to its state, 485 ended with `limit`. When each sent 8 KB, 1,806 ended with `overloaded`.

## Cause

The reserve for work under way lay above what the shard held when it opened, but its size came from the budget alone. A large holder gets only a quarter of a budget of it.
The room for letters, for large requests and for failures follows the budget too. The release had admitted these handlers under none of those bounds.

## Fix

A handler ends under the rules that it began with. The first byte of its notes tells whether a release without budgets began it, and `owner/budget.rs` then refuses it nothing.
Its writes and calls carry a bit that says so, and their handlers inherit it. Its creator's quotas still hold. Both runs above now finish all 3,000.

A first version asked the notes at each turn. That lost the exemption when a callee's turn was preempted.

## Test

`a_releases_sleepers_finish_however_small_the_budget` in `crates/sim/tests/stories/budget.rs` restores a backup that 62b93f0 wrote. All six of its handlers ended half-way without the fix.

## Cost

Such handlers can take a shard as far as they could in the release, and so past a small node's memory. A letter's depth has one more flag.

The exemption does not reach a handler that one of them sends to, a callee after its shard has changed owner, or a letter that the release had already posted or that a backup holds.
Those have the usual reserve, as all new handlers do: see [bug 357](357-handlers-outgrow-the-reserve.md).

## Independent review

By reading, no depth that was stored or that a backup may hold has the new bit, and the flag is cleared after each piece of work. A release's handler that sleeps in a loop stays exempt for as long
as it lasts, with its callees of any creator. No other fault was found.

A second review woke the release's sleepers across a failover or a split, on 40 seeds (`a_releases_sleepers_stay_exempt_through_failovers_and_splits_and_no_others_become_so`).
All finished, and the budget still refused a client's write afterwards.
