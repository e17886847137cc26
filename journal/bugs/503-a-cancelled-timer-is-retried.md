# Bug 503: a timer that was cancelled or put off during a try was tried again

Found by an independent tester.

**How it showed.** An auction's `_close` took a lock, and traded with a winner whose shard was out. An event cancelled the timer, or put it off by an hour, while a try waited. That try timed out, new ones began,
and one gave the lot away 4 s after the cancel. It happened in 10 of 10 auctions, and in none without the lock.

**Cause.** A cancel ended a timer's logged retries, and its runs that were in their first turn. A run that had reached a lock or a sleep was neither, and became a retry when it failed.

**Fix.** Setting or cancelling a timer marks its runs that are under way, in the log too (`world`'s `owner/redelivery.rs`). A marked run goes on, as before, but is not tried again.
That covers first tries, repeating timers, timers with no id, failovers and backups.

Dropping such a run outright was considered. A handler that sleeps before it acts would then never act while its timer is set often, which 62b93f0 allowed.

**Test.** `a_timer_that_is_cancelled_or_put_off_during_a_try_is_not_tried_again` in `crates/sim/tests/stories/redelivery.rs`. It failed before the fix.

**Cost.** A saved handler's progress has one more tag. Setting or cancelling a timer whose handler is suspended looks through that object's handlers, and logs one more record for each run.

**Independent review.** The first case gave away 0 of 10 lots. 4,058 timers that lock, sleep and often fail were set in four runs on five real nodes with 56 kills and pauses in all, and about half were cancelled.
Each of the others applied once, and none applied twice. Those runs did not check when a cancelled timer's last try began.
