# Bug 1000: cuts during a move elected an owner by voters who had left

**Fixed.** A tester of disks and changes of members found it by reading, and showed it on real processes.

Five voters were replacing E with F. D and E were cut off just before the change, and C just after. The owner acknowledged a write with B and F, while C, D and E elected D and overwrote it. No disk was bad.

**Cause.** A member acts on a change of members only once it knows it to be committed. That is safe while it is at most one change behind, and an owner's append sees to that, since it carries the commit index.
But the first in line also fetches missed entries from other followers, with no commit index. D got both the joint change and its end that way, applied neither, and stood with a log as long as C's.

**Fix.** An heir takes such entries only up to the first change of members that it lacks. The check is at the receiver, so it also holds beside peers of 0.2.0.
Sending the commit index would have worked too, but would have given followers a second way to commit.

**Cost.** If an owner fails in mid-change, the member with the longest log takes over in place of the one that had begun to load the shard.

**Test.** `an_heir_that_has_missed_a_move_is_not_elected_by_the_old_voters` in `crates/log/tests/log/outdated.rs`.
