# Bug 338: a vote that a long turn had taken and given back never lapsed

It is a gap in the fix of [bug 56](bug-56-stranger-freezes-an-avatar.md).

**How it showed.** A turn was told of its gift, computed for over 250 ms of a busy shard's time, and was undone. Its next run kept the vote and waited for a silent owner in another branch.
Reads of the avatar's items timed out for as long as that read might wait.

**Cause.** A vote was looked at once, after 250 ms. If a running turn had it then, it was taken to be about to commit, and was forgotten.

**Fix** (`lapse_votes`, in `owner/trades.rs`). Such a vote is looked at again every 250 ms.

**Test.** `a_vote_that_a_long_turn_has_taken_and_given_back_still_lapses`, in `stories/votes.rs`.

**Cost.** None.

**Independent review.** By reading, the queue stays in order of time, and an undone turn gives up its trade before the next look. No fault was found.
