# Bug 1322: after a stop, each missed sleep delays later ones by a millisecond

**Open.** A tester of the core found it.

**How it shows.** 10,000 sleeps of one shard fall due during a stop. Another, which is due 4 s after the restart, ends over 5 s late.

**Cause.** `shorten_sleeps` keeps the order of overdue sleeps by giving each its own millisecond.

**Why it is open.** No fix was built. Sparing the later sleeps would let them pass the missed ones. A faster pace needs a rank in each wait, and every member runs that code as it applies the log, so it needs a new format.

**Test.** The last of `stories/stops.rs`, marked as expected to fail.
