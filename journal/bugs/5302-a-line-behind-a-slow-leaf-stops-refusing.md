# Bug 5302: a line behind a slow but healthy leaf stopped refusing early

**Fixed.** The first fix of [bug 4707](4707-bystanders-are-refused-beside-a-dead-shard.md) made it, and a tester of that fix found it. No release had it.

**How it showed.** A counter checked, called a leaf of 400 ms and recorded, at four times its capacity. Of 200 events, 30 succeeded and 132 timed out, where 54 had succeeded and 2 timed out.

**Cause.** The line left out all who waited for an overdue letter. But a letter is overdue after 250 ms on a live shard too, so the line seemed empty.

**Fix.** It leaves out only those whose letter's shard is down.

**Test.** `a_line_behind_a_slow_but_healthy_leaf_still_refuses_early` in `stories/outages.rs`. Without the fix, 93 of 200 timed out.
