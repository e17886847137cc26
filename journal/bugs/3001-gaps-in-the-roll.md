# Bug 3001: the first draft of the roll lost writes, and kept members out

**Fixed.** The fix of [bug 2006](2006-lapses-stop-a-bare-quorum.md) brought these. No release has them.

| Found by | What happened | Fix |
|---|---|---|
| A tester of the log | Votes that had waited in a stalled candidate's socket ended its lapse. With an old disk, its twin's writes were lost. | No vote from before a silence counts |
| The log's simulator | A member that restarted with a later term ignored the roll call, and never rejoined | It answers with its term, which ends the reign |
| The simulator, seed 92003063 | A pending change needed witnesses among its new voters, who could not rejoin without it | They need only note the roll |
| The tester | A dead node that started during a pause passed for one that had left as the pause began | Who was there is noted before any message is read |
| The tester | A member that paused at a split was unproven in the child | The child inherits the proof with its doubts. [Bug 4001](4001-a-doubted-map-stops-a-child.md) has the other half. |
| The tester, by reading | A woken owner took its own new beats for a sign that its pause was real | Only a later reign shows that |

The tester also saw `status` name a running node beside a dead one, once. A wait now names a silent voter first. That has no test.

**Tests.** Each row has one in `crates/log/tests/log/twins.rs`.
