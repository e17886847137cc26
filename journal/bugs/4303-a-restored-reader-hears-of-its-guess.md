# Bug 4303: after a restore, a reader can get `conflict` for a call that it should only make again

**Fixed.** The simulator found it (seed 43200439 on ff80527b), with "it had no cause for conflict". 0.2.0 has the same code.

**How it shows.** A handler that has changed nothing guesses that its callee is a leaf. If a backup catches a wrong guess on its way, the restored call raises "has been deployed anew, and now calls others", having done nothing.
A paid handler that waits for that one then ends half-way, and is listed.

**Cause.** A wrong guess is answered as `Unmade`, and the reader starts again. But `refuse_letter` gives a letter with a key a plain error, and a backup gives every open call a key. A write or call that was refused in a circle fared the same.

**Fix.** Such a refusal is always `Unmade`, with a key or without. A reader never gives a key itself, so nothing else starts again. A key that keeps one marks it as kept at the next try, as it does any `conflict`.

**Elsewhere.** A restored watch whose call had its script's key no longer asked the callee to free that key after a failure. So it got the same error at each try, and was listed. It asks now.

**Wrong guesses.** The first test of that used a send, which is listed after the fix too. A new owner cannot know that no later send has passed it, and a restore is like a failover in that.
A backup's own key also marks a passing error as kept. Code that took the mark off changed no outcome, since each watch runs again after a restore, and was removed.

**Cost.** None.

**Tests.** The last three in `crates/sim/tests/stories/restore.rs`.
