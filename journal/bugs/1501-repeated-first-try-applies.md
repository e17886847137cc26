# Bug 1501: a request applied after it had been answered otherwise

**Found by** a tester of the clients. A load balancer sent one event to a paused node and then to another. The answer was "closed", and the first copy later took the coins.

**Cause.** Both clients sent `first_try=true`, a promise that no other copy exists, so the owner kept no key for an event that changed nothing. No client can promise that for what lies on its way.

**Fix.** The clients no longer send it, and nodes ignore it, which mends released clients too. A cache at the owner was rejected, since it would fail in just the failovers that cause repeats.

**Test.** `only_an_event_that_changes_nothing_and_has_no_key_skips_the_log`.

**Cost.** Such an event waits for a commit, [3.3 ms against 1.2](../runs/feature-timing.md) when the shortcut was made, and its key counts in the shard's quota.
