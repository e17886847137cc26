# Bug 11312: a stream of slow trades timed out a paid count

**Fixed.** Version 0.4.0 has it. A tester found it on real nodes, after [11301](../shortages-and-clocks.md) had been mended.

**How it showed.** 3,000 paid sleepers woke together. Most gave a coin to a jar, and 60 of the 300 that counted the jar ended with `timeout`. The jar's server was idle.

**Cause.** A count waits for the verdicts of the trades that are open, and must then still be within its bound. A busy shard's trades each stay open for longer than that. So each answer came too old, with newer trades in its way, and all those rounds shared one clock.

**Fix.** The clock of a count that must finish starts anew with each such answer, for ten minutes at most. A coordinator that is down gives no verdict, so it still ends the count on time.

**Test.** `a_stream_of_slow_trades_times_out_no_count`, in `stories/paid_crowds.rs`.

**Cost.** Such a handler may wait until the crowd has passed, even inside `pcall`. A `timeout_ms` of 1,000 or less keeps its meaning.
