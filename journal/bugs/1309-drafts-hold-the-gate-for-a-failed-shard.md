# Bug 1309: handlers with no effect held a healthy object while they waited for a failed shard

**Fixed.** The check of the promises found two ways, and a probe beside them a third.

| How it showed | Cause | Fix |
|---|---|---|
| One stranded buyer stopped a shop for 2 s | A timeout counted as a round trip and as progress, and new terms got a new timeout | It counts as neither, and a trade with the same parties keeps its timeout |
| Readers got a third of a counter's votes refused | Each reader kept the gate for 200 ms before it judged the shard overdue | The first one marks the shard, and later ones let go at once (`running/overdue.rs`) |
| Each handler that was to write twice held its object for 2 s | Its knock took the gate, and a knock that timed out marked nothing | A knock that waits asks whether the shard is there, and lets go after 350 ms of silence |

Letting go at any slow knock would starve the callers of a busy object.

**Tests.** `drafts-and-failed-shards.test.luau`.

**Cost.** The first handler that meets an outage still holds its object for that long. A knock that waits sends ten small questions a second.
