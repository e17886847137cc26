# Bug 1200: a sleeper that started again skipped its sleep

**Fixed.**

A tester of handlers found it. An auction noted the bid, slept 2 s, counted the call, and sold if the bid was the same. A higher bid came, and it sold.
A wait of one second by the clock never ended while another entry of its table was ticking.

**Cause.** A handler with no effect yet started again at any change to a field that a rival had changed, even one that the check of sleeps had accepted. The new run passed its sleeps at once, so both of its readings were of one moment.

**Fix.** A handler starts again only where it would otherwise raise `conflict`, and then it sleeps again. Removing restarts altogether would have failed stored scripts that work today.
Always sleeping again was tried, and made 30 rivals at such a script take 15 s in place of one. So a handler that a deploy would refuse still skips its sleeps, unless it has read the time or a view, or compares values across a gap.

**Cost.** Other rivals that must start again take a sleep each. Code with `hold = false` is no longer saved by accident from an old test.

The tests are in `crates/cli/tests/bugs/sleeps-that-last.test.luau`.
