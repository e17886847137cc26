# Bug 391: newer trades pass all but the oldest that waits for scarce items

**Open.** It is left over from [bug 66](bug-66-one-buyer-collapses.md), whose fix protects one waiting trade. No answer is wrong, and nothing moves in a trade that fails.

**How it showed.** In seed 11500386 nothing fails, and round trips take about 80 ms. Dozens of trades each want up to 11 coins of an object that began with 26. One for 9 coins was told to wait for all of its 2 s.
Meanwhile that object gave 16 holds to trades that were no newer, and 17 to newer ones. Only 9 of the 33 were committed.

**Cause.** An object remembers only its oldest waiting trade (`owner/scarcity.rs`). When that one is served, the next to ask takes its place, and keeps no one back until every earlier hold has its verdict.
So newer trades get in between each two of a crowd, and lengthen each of its turns. In the seed an older trade was still waiting 230 ms before this one's deadline.
A hold that its handler then drops costs the crowd a turn too.

**Why it stays.** It was found late, and no fix was tried. The object would have to remember all that wait, and keep newer trades back for longer, which widens [bug 310](bug-310-small-trades-wait-behind-a-large-one.md).

**Test.** `newer_trades_do_not_starve_those_behind_the_oldest`, in `crates/sim/tests/stories/scarcity.rs`, marked as expected to fail. Crowds of 12 to 15 each want 99 of a bank's 100 coins.
Alone, all 54 are served. With a newer trade for one coin every 10 ms, 7 run out of time. The test was not run on 62b93f0, which starved even one such trade.
