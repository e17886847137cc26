# Bug 11757: a failover restarts the minute after which a packing ends handlers

**Open.** It was found by reading. The packing gets `conflict` for another minute.

**Cause.** The time of the first refusal is only in memory.

**What a fix needs.** It would have to be logged. Until then, try again.

**Test.** `a_failover_does_not_put_off_the_packing_that_ends_handlers`, in `stories/packings.rs`, has the mark.
