# Bug 3703: calls that wait for room can hold each other up

**Open.** The simulator shows it in about one seed of 3,000, since the fix of [bug 2400](2400-refused-call-is-passed.md): 94002200 and 94003360 at 56732cf2, and by their symptom 96000908 and 96002543 at 5715b57b. The world had not come to rest two minutes after healing.

**Cause.** Not traced. Two shards keep telling each other that a call lacks room, which puts off both timeouts (`front/queued.rs`). Both seeds that were read have a tiny queue of letters. The room may be held by the very calls that wait.

**Test.** None yet.
