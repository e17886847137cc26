# Bug 528: a second run kept a refusal or a fresh read that was older than what it had seen

**Fixed.** An answer is now reused only while nothing that the turn had seen has changed. See [drafts](../drafts.md). The rest of this page is from before that. Found by an independent tester. It is what [bug 516](516-a-second-run-sees-half-a-transfer.md)'s fix left, and 62b93f0 has both parts.

**How it showed.** A turn that ran again counted one coin of its avatar's, and then got `insufficient` for it. Another saw a time 200 ms after a bid was acknowledged, and then missed that bid in a fresh read.

**Cause.** A second run is given the first one's failures and the date of its fresh reads, but the present time.

**Fix** (`forget_refusals_by`, in `owner/recall.rs`). A run that sees another version of an object than the last did asks again for the trades that this object refused, unless its items still fall short.
The first fix asked again after any change, which was [bug 537](537-poor-buyers-time-out.md).

**What is open.** A fresh read that follows `world.now()` may date from an earlier run. To give that run the time at which the read was asked was tried, and undone as [bug 577](577-a-second-run-turns-the-clock-back.md).
A run that goes on to read its object's newer state needs the present time, and then only a new read fits. That would make each stall that stamps its sales serve one buyer at a time, as in [bug 525](525-a-busy-view-starves-a-stall.md).

A refusal that follows no read of the other side may be as old. A stall that checks its stock and a handler that checks a flag `was_paid` both read a changed field, and then make the same trade.
The second must ask again, and the first then starves its poor buyers, which was tried and is bug 537. A vote stays true because it holds the items, but a refusal holds nothing. For neither part is a fix left to try that keeps the stall concurrent.

**Test.** `crates/cli/tests/bugs/drafts-and-old-answers.test.luau`. The count's case failed without the fix, and the clock's and the refusal's are marked.

**Cost.** Such a trade takes one more round trip.

**Independent review.** On dbfd1579, at 40 ms, the refusal was right in 10 of 10 runs, and the clock still wrong in 10 of 10. The cost is more than one round trip at a stall that reads its buyer and checks a stock. Each sale has a buyer who cannot pay ask again, if that avatar keeps changing.
Of 250 such buyers, 192 and 175 got `timeout` or `overloaded`, and none before the fix or on 62b93f0. With one such buyer in ten, all were answered.

**Independent review.** On 3f9489f9 the first two cases were right in 20 of 20 runs. But the earlier time gave a new wrong answer. A turn took the time, read fresh, worked out the span since `self.state.last`, set that field and traded.
When a rival set `last` during the trade, the second run had the old time and the new field, so the span was negative in 10 of 10 runs. 84252f0a and 62b93f0 gave 0 of 10, and erred only for a rival that came during the read.
