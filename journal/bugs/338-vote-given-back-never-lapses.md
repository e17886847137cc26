# Bug 338: a vote that a long turn had taken and given back never lapsed

It is a gap in the fix of [bug 56](56-stranger-freezes-an-avatar.md).

**How it showed.** A turn was told of its gift, computed for over 250 ms of a busy shard's time, and was undone. Its next run kept the vote and waited for a silent owner in another branch.
Reads of the avatar's items timed out for as long as that read might wait.

**Cause.** A vote was looked at once, after 250 ms. If a running turn had it then, it was taken to be about to commit, and was forgotten.

**Fix** (`lapse_votes`, in `owner/trades.rs`). Such a vote is looked at again every 250 ms.

**Test.** `a_vote_that_a_long_turn_has_taken_and_given_back_still_lapses`, in `stories/votes.rs`.

**Cost.** None.

**Independent review.** By reading, the queue stays in order of time, and an undone turn gives up its trade before the next look. No fault was found.
A second review let votes lapse around long turns, with a failover at either end or both, or a split, on 60 seeds (`a_vote_that_lapses_around_a_long_turn_trades_on_both_sides_or_neither`).
Each gift was made once on both sides, or on neither if its turn passed the CPU limit. Restores were left out: one backup beside such a turn was refused with `conflict`, as its freeze ended first.
