# Bug 5004: an owner that woke sent pieces before it had asked for news

**Fixed.** A tester of the log found it by reading. No loss was shown.

An owner whose proof has [lapsed](../lapses.md) must send no entries, since it may have been [set back](1016-guest-set-back-with-its-memory.md). It still answered a follower that asked for the next piece of an entry over 4 MiB.

**Cause.** Those answers do not pass through raft-rs, on whose messages the check was made.

**Fix.** They have the same check. The follower asks again, as after any lost piece.

**Test.** `an_owner_that_wakes_sends_no_piece_before_it_has_asked_for_news` in `crates/log/tests/log/pieces.rs`.
