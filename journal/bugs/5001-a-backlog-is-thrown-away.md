# Bug 5001: a restarted member behind a narrow line threw its backlog away

**Fixed.** A tester of the log showed it on real processes. The guards against [twins](../lapses.md) had made it.

A node missed 24 MB of writes, and restarted behind 11 Mbit/s. After 90 s its line had carried 122 MB, and it had kept 6. 0.2.0 was ready in 50 s.

**Cause.** The backlog comes in frames that take over a second, so the member has one silence after another. A member with no proof dropped all that had left before its last silence, and all from an owner that doubted it for answering late.

**Fix.** Once a reign has let a member in, the member follows it through any silence, as one with a lapsed proof does. Its acknowledgements count as that one's would.
As before, it gains a proof only if it has been let in since its last silence. The tester's node is now ready in 34 s.

**Wrong try.** It first followed only until its next silence, on the guess that the owner's doubts were the cause. That changed nothing.

**Cost.** None is known. A line so full that no answer ever comes within a second still keeps a member from its proof.

**Test.** `a_restarted_member_that_was_let_in_keeps_its_backlog_through_silences_and_is_proven_only_afterwards` in `crates/log/tests/log/members.rs`. It fails without either half of the rule.
