# Bug 200: after one slow event, a part of an avatar's purchases is refused for good

**Open.** An independent review found it while it tried the fix of [bug 55](bug-55-avatar-times-out-for-good.md). Refused purchases move nothing.

**How it showed.** One avatar bought 25 times a second, with a round trip of 40 ms. Every second purchase made a fresh read before its trade. All were served
until one event of 0.6 s. Half a minute later, 7 to 16 of 50 were still refused as `overloaded`. A failover of either side or a cut does the same.
62b93f0 serves all of this load again, so this is a regression.

A handler that counts the avatar's coins and then trades shows it too. At 10 a second, a quarter are refused for good after a failover, and none without one.
At 25 a second, which is more than can be served, there were 8 s in which none was. 62b93f0 is worse with this handler: in the end all time out, with no fault.

**Cause.** Not confirmed. The refusal is that of `check_pace_of_precedents` in `owner/precedents.rs`. Events of unequal length probably keep passing each
other once a line has formed, so it never drains.

**Test.** `crates/cli/tests/bugs/200-mixed-purchases.test.luau`, marked as expected to fail.
