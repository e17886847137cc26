# Bug 2700: the history check never judged bystanders while a shard stayed down

**Fixed in the check.** A tester who checked records against the promises found it. Two breaches of the fifth promise showed on real processes, and the history check passed both.

**Cause.** Each of its lone faults ends in a failover of about 0.3 s. And the agent's `push` had been given `hold = false`, which hid how long a handler keeps others out.
`carries-on` also erred the other way: it blamed a resend for the retries in its kept outcome, though those were made before the time that it judges.

**Fix.** The part `down` pauses two of a shard's four members for a minute. A request is a bystander if no shard that it needs has both of them, and neither owns one. `push` holds again.
`carries-on` passes over the retries of a `push` that began earlier. A first version excused every kept outcome, which an independent reader rejected. A missing relay is named before any cluster starts.

**Cost.** Two more minutes for the check.

**Test.** `tests/history/check PROGRAM --only down`. On 1d7699ed with seed 2001, 7,206 of 20,042 bystanders failed. All but eight were a Rust client's, behind its own events for the failed shard ([bug 380](380-question-delays-its-client.md)).
