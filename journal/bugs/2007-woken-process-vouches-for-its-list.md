# Bug 2007: a woken process and an old disk revived a revoked token

**Fixed.** A tester of the log showed it on real processes. It is [bug 1420](1420-revoked-token-after-two-old-disks.md), with a process that wakes after its twin in the place of one old disk.

**Cause.** A node that had not restarted said that its list was not from an old disk. That was added so that a blip would not end all tokens.

**Fix.** Beside a node that has restarted, one that was out of touch counts as doubtful too, as it does in the log. A blip with no restart still ends no token.

**A wrong guess.** The fix was once taken out, because the woken node never checked tokens again in the story. The story was at fault: it cut the power of that node's machine,
which set the clock back under a process that was meant to survive. It now kills only the switch. Its assertions and bounds are the same.

**Test.** `nor_do_one_and_a_process_that_wakes_after_its_twin` in `stories/tokens.rs`, which fails without the fix.

**Cost.** A bare majority takes no token if one of its nodes has restarted and another was cut off or paused meanwhile. It then needs one more node, or `drain --lost` with the credentials.
