# Bug 2003: a list that had waited through a pause revived a token

**Fixed.** A tester of the fix of [bug 1420](1420-revoked-token-after-two-old-disks.md) showed it on real processes. A node asked for the revocations and was paused. A token was revoked, the node woke behind a cut, and took that token for a second.

**Cause.** The answers that had waited in its socket ended its doubt.

**Fix.** An answer that is over a second old counts only if it was sent after the doubt began.

**Cost.** A woken node asks once more.

Frames that have waited through a shorter pause still count as contact, and a tester saw a cut-off node take a token for 1.6 s. A revocation's answer now outwaits that ([bug 2005](2005-revoked-token-beyond-a-cut.md)).

**Test.** `a_list_that_has_waited_through_a_pause_ends_no_doubt` in `crates/sim/tests/stories/tokens.rs`.
