# Bug 1200: a sleeper that started again skipped its sleep

**Fixed.** The auction no longer starts again at all, since [1218](1218-a-sleeper-starts-again-without-end.md).

A tester of handlers found it. An auction noted the bid, slept 2 s, counted the call, and sold if the bid was the same. A higher bid came, and it sold.
A wait of one second by the clock never ended while another entry of its table was ticking.

**Cause.** A handler with no effect yet started again at any change to a field that a rival had changed, even one that the check of sleeps had accepted. The new run passed its sleeps at once, so both of its readings were of one moment.

**Fix.** A handler that starts again also sleeps again if it has read the time or a view, compares values across a gap, or spells out `hold`. So the auction sells only after a whole sleep with no bid.
Others skip the sleeps that they have had. Always sleeping again was tried, and made 30 rivals take 15 s in place of one.

**A wrong fix.** At first a handler started again only where it would otherwise raise `conflict`. A tester of the fixes then made accepted scripts pay twice.
The check of sleeps misses a test of a loop's target, and a function that the state chooses, and only the restart had covered those. So it came back at any contested change, until the check saw those. It did not cover a handler that has had an effect.

**Cost.** Rivals that sleep again take a sleep each.

The tests are in `sleeps-that-last.test.luau` and `tests-that-the-check-misses.test.luau`, in `crates/cli/tests/bugs`.
