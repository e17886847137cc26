# Bug 1322: after a stop, each missed sleep delayed later ones by a millisecond

**Fixed.** A tester of the core found it.

**How it showed.** 10,000 sleeps of one shard fell due during a stop. Another, which was due 4 s after the restart, ended over 5 s late.

**Cause.** `shorten_sleeps` keeps the order of overdue sleeps by giving each its own millisecond, and counted those from the present.

**Fix.** It counts them from the start of the shard's clock, so they lie in the past. Every member runs that code as it applies the log, so this is a new effect of format 8. A rank in each wait would have changed snapshots and backups too.
A shard that has run for fewer milliseconds than it has missed sleeps still spreads the rest out.

**Test.** `a_crowd_of_missed_sleeps_delays_no_sleep_that_is_due_seconds_later`, in `stories/stops.rs`.

**Cost.** Missed sleeps wake as fast as their creator's queue serves them.
