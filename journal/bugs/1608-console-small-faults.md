# Bug 1608: smaller faults of the console

**Found by** a tester of the console.

**How it showed.** A suspended creator got no reason at sign-in. A busy object's link could not be clicked. A module's bad line was marked in the script. One's own rollback outdated a draft. Open did not list a region anew. Nodes were not square, and long state overran its column.

**Cause.** In order: two handlers of one refusal, a link replaced by each view, a pattern that ignored the chunk's name, a draft's old base, an unchanged address, and two styles named `map` with no rule for overflow.

**The fix.** Each was mended where it arose.

**Tests.** `crates/console/tests/honesty.test.js`.

**Cost.** None.
