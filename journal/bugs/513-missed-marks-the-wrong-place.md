# Bug 513: `missed` came before the emits that were kept, and the gap after them had no mark

**How it showed.** Found by an independent tester, on real processes. A stream of 40 busy objects at 40 ms had an unmarked gap in each. A slow reader of one object had 11 unmarked gaps beside 6 marks.

**Cause.** The gateway holds 64 emits while it makes its first reads, and put `missed` before them. The client library added no `Missed` while an earlier one was unread, even with emits between the two.

**Fix.** Both put `Missed` in the place of what was lost, and leave out only one that would directly follow another.

**Test.** A unit test in each of `gateway/src/views.rs` and `client/src/client/following.rs`. The gateway's fails if `Missed` is put first.

**Cost.** A slow reader gets more `Missed`.

**Independent review.** On real processes, three streams of 40 objects had 120 marks and no unmarked gap, and a slow reader had 16 marks and none. Nor did 754 random streams at 20 ms, with 59,829 emits and 17 kills and pauses. At 150 ms, 91 streams had five unmarked gaps, which look like [bug 512](512-new-follow-skips-emits.md)'s. No fault was found in this fix.
