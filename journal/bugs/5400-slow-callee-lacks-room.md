# Bug 5400: a paid call timed out if its callee was slow to find that it had no room

**Fixed.** Found by a tester of the fix of [bug 3703](3703-calls-wait-for-room-in-a-circle.md).

**How it showed.** 28 paid sellers filled their queue to another shard. Each callee slept for a second, and called back a clerk that needed that queue. Up to all 28 got `timeout`, and their buyers lost a coin.

**Cause.** A callee with no room is kept for an eighth of the time that it has waited, and then runs again. Its caller heard of that only from a report every 250 ms, which saw those who were kept at that moment.
A pause of 125 ms often fell between two reports, and the second sleep then used up the caller's 2 s. A plain full shard did the same to a callee that took over 1.75 s.

**Wrong guess.** That the 2 s after which a queue counts as standing still were the cause. Word of a lack of room opens the queue at once, and that word was what had been missing.

**Fix.** A new wait for room brings the next report forward, and a kept letter is not tried again until a report has seen it (`front/queued.rs`).

**Tests.** `paid_calls_outlast_slow_callees…` and `a_paid_call_outlasts_a_callee_that_is_slow…`, in `stories/room.rs`.

**Cost.** While letters are being kept, a shard reports up to every 40 ms.
