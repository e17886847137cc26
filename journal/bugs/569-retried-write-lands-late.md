# Bug 569: a write that was made again landed after a later one

Found by an independent tester. It came with the last fix of [bug 357](357-handlers-outgrow-the-reserve.md), and no release has it.

**How it showed.** A handler counted a poster and wrote it to a board whose shard was full. A later one read the count and cleared the board. When room was made, the poster replaced that, and both had answered ok.

**Cause.** The fix took an unchanged version to mean that no rival had run, and looked at that only for a handler that had let go of its object. A rival that only reads, or uses nothing, can still write, call or send.

**Fix.** An owner notes which call waits for each object's last letter (`LastLetters` in `owner/refusals.rs`). Only that one is made again. Any other gets its error, as before that fix, and so does any under a new owner.
Trades are still made again, since they are no letters and keep no order.

**Test.** `a_refused_write_never_lands_after_a_later_letter_of_its_object` in `crates/sim/tests/stories/room.rs`.

**Cost.** More handlers end half-way, which stays a part of bug 357. Each letter changes one entry of a table in memory.

**Independent review.** On real processes the earlier write landed last in none of the 74 pairs that first showed it or were its controls, and in none of six whose later letter came from a timer, a `pcall` or a branch.
It still lands after the send of a child that a later handler has spawned, but that is another object's letter. Nothing applied twice in 54 handlers and 36 with callees.
The cost showed in 14 of the 54, in which another branch of `world.all` had posted a later letter. They now end half-way, as before bug 357's last fix.
