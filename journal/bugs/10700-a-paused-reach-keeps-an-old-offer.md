# Bug 10700: a handler with a reach kept an offer or a time from before an earlier handler

**Fixed.** No release has it. The simulator's seed 48002712 found it, as one of 4,860. Nothing was lost or doubled.

**How it showed.** Two handlers each made a write, looked at a standing offer and traded on it. The first used the offer up. The second had seen that offer all the same, and its trade was then `denied`.
In the same way, a later handler that took the time before its trade could get an earlier time than the handler before it.

**Cause.** A turn is judged against older [reaches](../reaches.md) when it ends, and a trade only pauses it. So the second handler ran up to its trade while the first could still use the offers.
When its vote came, the first had ended, and nothing clashed any more. A paused turn was then run again only if its fields, stores or items had changed. That is enough for a holder, whose rivals are kept out.

**Fix.** A turn that pauses while an older reach clashes with its own runs again after any other turn at its object, as a draft does. That ends when the older ones have.

**A first fix,** 03dea3d6, ran every reach's paused turn again. An independent reader found that a trade whose terms follow the time then waited for as long as its object was busy.

**Test.** `a-reach-pauses-at-its-trade.test.luau`. Its first four cases pass on 0.3.0, and failed before either fix. The fifth failed with the first fix.
