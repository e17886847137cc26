# Bug 36: losing rolls were free if another object drew the prize

Found by an independent tester.

**How it showed.** A machine called another object for its prize, and then traded. An offer that wanted the dragon denied every losing roll, so 30 coins bought three dragons at odds of 1 in 10.

**Cause.** A handler knew only of its own draws.

**Fix.** However a call ends, a draw by its handler counts as the caller's own, at any depth.

| The call ends with | The caller knows by |
|---|---|
| A result | A variant of the receipt |
| An error, whether the script raised it, a budget ran out or the owner refused the turn | A mark in the error's message, which the engine removes. So keys, retries and backups keep it with no new rule |
| An error from a handler that a new owner has not yet run | The same mark, since it may have drawn |
| `timeout`, or `expired` from a key | Nothing. It counts as a draw, since a roll may decide how long its handler takes. A later try under the same key that brings a result settles it |

The first fix covered only results. An independent review then found that a callee could tell its roll by raising an error.

A second review found a regression in that. A handler that tried a timed-out call again under its key, as the manual says, was denied its trade though nothing had drawn.
The refusal also blamed `math.random`. Timeouts are now kept by their keys, and the refusal names its cause.

An independent review of that found a gap. A first try that draws and then ends `overloaded` leaves its key free, and a different request under that key settled its timeout. Only the same handler with the same arguments does now.
A second try at another object, one that raises, and two timeouts in a row were all judged as the manual says, through failovers of both sides.

A callee could still draw in a first try that timed out and left its key free, and go by the time to draw nothing in an identical second one. That ran afresh and settled the timeout, so 30 coins again bought three dragons.

So the callee's owner now logs a keyed call's draw when the slice that made it ends, as a row beside its key (`share_draws` in `owner/keys.rs`). Every later try of that request counts as having drawn, whichever handler makes it.
The row is an ordinary key, so it passes through failovers, splits and backups. It goes when the real key gets its outcome, or after a day. A caller that has slept for so long that it may have gone settles nothing.

| Rule | Why it was not kept |
|---|---|
| No later try settles a timeout | It was tried, and closes the gap. It also brings back the regression above: the test of an honest second try fails |
| A key keeps the `overloaded` of a handler that has drawn | By reading, that call could never succeed under its key, with or without an offer. A first try that a deadline or a failover drops frees its key too |
| A result says whether it is the first try's | By reading, it needs a new mark in replies, receipts and saved handlers, and denies an honest caller whose first try never arrived |

A number that another handler has stored is state like any other, and is not followed. A buyer cannot roll it again by being denied.

**Test.** `crates/cli/tests/bugs/offers-and-rolls.test.luau`. Seven of its ways sold dragons after the first fix. Two more did until draws were logged, one of them through the callee's failover. `crates/script/tests/engine/odds.rs` has the long sleep, and fails without that rule.

**Cost.** An offer with `want` is denied after a call to any handler that draws, whatever for, and after a call that has timed out and has not returned since.
A handler that a release suspended keeps its rule for timeouts and callees' draws. Receipts and handlers' notes each have a new variant.
A keyed call that draws before any effect logs two more small records, and takes a second place in its holder's quota of keys until it has its outcome.

**Independent review.** On real nodes, the owner of a callee was killed after the first tries of 13 keyed calls had timed out. The seven whose first try had drawn were denied their trades, and the six that never drew were served.
