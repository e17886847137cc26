# Bug 391: newer trades passed all but the oldest that waited for scarce items

Found by a sweep of seeds. It was left over from [bug 66](66-one-buyer-collapses.md), whose fix protected one waiting trade. No answer was wrong.

**How it showed.** In seed 11500386 nothing fails, and round trips take about 80 ms. Dozens of trades each want up to 11 coins of an object that began with 26. One for 9 coins was told to wait for all of its 2 s.
Meanwhile that object gave 16 holds to trades that were no newer, and 17 to newer ones. Seed 11611229 is alike.

**Cause.** An object remembered only its oldest waiting trade. When that one was served, the next to ask took its place, and kept no one back until every earlier hold had its verdict.
So newer trades got in between each two of a crowd, and lengthened each of its turns.

**Fix** (`owner/scarcity.rs`). An object remembers its 32 oldest waiting trades, and a newer one must leave enough for all of those before it. Each still counts only once the trades from before it began to wait
have their verdicts. For the object's own trades, that now goes by when they reserved and not by their age. Only the items that the newer trade takes are compared, so a shortage of one kind holds up no other.

Order costs throughput, since items lie idle until the first in line asks again. So the rules were compared on 12,300 random transfers among 2 to 6 objects of 26 coins each, with round trips of 60 ms,
at loads near and past what those can serve:

| A newer trade leaves enough for | Ran out of time | Took over 1.5 s |
|---|---|---|
| No one | 233 | 1,118 |
| The oldest, much as before | 107 | 1,049 |
| The two oldest that count | 58 | 1,037 |
| The 32 oldest | 56 | 1,013 |
| The oldest, and those that have waited 500 ms | 70 | 1,197 |

A crowd that needs more rounds than its timeout has time for still loses some trades, under any order.

**Test.** `newer_trades_do_not_starve_those_behind_the_oldest`, in `crates/sim/tests/stories/scarcity.rs`. Crowds of 12 to 17 each want 99 of a bank's 100 coins, beside a newer trade for one coin every 10 ms.
With the crowds of 12 to 15 alone, 7 of 54 ran out of time without the fix, until one more byte in a log message hid that. With a line of one, 5 of the two larger crowds do.
Seeds 11500386, 11611229 and 23000560 pass when the fix is put on the builds that they failed on. It also shifts their schedules, so that proves little alone.

**Cost.** In those runs 3,478 transfers took over 1 s, against 3,089. More trades can be kept back when a server fails, which widens [bug 310](310-small-trades-wait-behind-a-large-one.md). No format changed.

**Independent review.** 5,528 transfers in six crowds of 24 or 80 clients ran on five real nodes with round trips of 40 ms, most of them two-sided. None ran out of time, and every balance was exact.
With 80 clients on four objects, the p99 fell from 3.0 s to 1.8 s, the median rose from 0.58 s to 0.86 s, and 550 succeeded against 641. That is one run each, beside dbaeb58 on a busy host.
