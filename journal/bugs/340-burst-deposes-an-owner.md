# Bug 340: a burst on a quiet cluster deposed an owner

**How it showed.** A story of overload began to fail with the fix of [bug 92](92-first-use-waits-for-script-home.md). Its first burst, 1,000 writes of 3 KB on slow machines, made
an owner step down. That fix had only moved the timing: of 47 moments for the burst, 31 deposed an owner with it, and 31 without.

**Cause.** The owner took three steps of about 130 ms on its client's writes, while its followers' answers waited in its input. A gap counted as the node's own absence only from 150 ms,
and no late frame had yet shown the load. So it took 400 ms for their silence.

**Fix.** Before it steps down, an owner also allows for its recent steps of 95 ms or more, up to 3 s. Elections and leases are as they were.

**Test.** `a_burst_deposes_no_one_whenever_it_comes` in `crates/sim/tests/stories/overload.rs`.

**Cost.** An owner that is that busy, and can send but not hear, steps down later by as much. It has no lease meanwhile.

**Independent review.** An owner that kept taking steps of 120 ms and could not hear answered nothing, and was replaced after 3.6 s. That is now a story in the same file.

**Once more.** A later change to bug 92's fix moved the timing again, and one of the 47 moments failed. The steps took 70 to 90 ms, so none counted as long, and followers' echoes took over 400 ms while their other messages kept coming.
An owner now also allows for the last round trip on each follower's link.
