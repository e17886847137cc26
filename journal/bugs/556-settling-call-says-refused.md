# Bug 556: the call that settles a `timeout` said `refused` of a change that applied

Found by an independent tester.

**How it showed.** A purchase applied, two of its shard's members were killed, and the call ended in `timeout`. The caller asked again with that key, as the manual says, and got `refused`, which the manual called "not made".
It bought afresh after the outage, and paid twice. Python and the command line both did so.

**Cause.** [Bug 69](README.md), across two calls. Each call began with no doubt, whatever an earlier one had done under its key.

**Fix.** A `refused`, `overloaded` or `stale` that the key does not keep stays `timeout`, wherever the earlier try can be known of:

| Client | Knows by |
|---|---|
| Python | A brief key that the caller passes in, or any key with which that `Client` has had a `timeout` |
| The command line | A key that a command made. Those that last a day now begin with `lf0-`. |

No client can tell whether a key of the caller's own was used by an earlier process. Calling each refusal under such a key `timeout` was considered: a caller could then never give up an order that it knows to be new.
So that refusal speaks for its own call, as over HTTP. The manual and the command's message say to keep the key. A 401 still shows as `denied`, since only another token can settle the call.

**Tests.** `Settling` in `clients/python/tests/test_outcomes.py`, and `a_run_that_cannot_settle_a_timeout_does_not_say_that_nothing_was_done` in `crates/cli/tests/http/doubts.rs`. Both failed before the fix.

**Cost.** A Python client remembers up to 100,000 keys in doubt. A brief key that is passed in gets `timeout` in place of a refusal even if its first call was refused.

**Independent review.** On real processes, Python and the CLI each said `timeout` again during the outage and gave the result after it, with one purchase in each of the 4 cases. Among 21,752 requests under kills, pauses and a join, none that was refused had applied.
