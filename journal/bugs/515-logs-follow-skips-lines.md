# Bug 515: `logs --follow` skipped lines when it changed nodes, and did not say so

**How it showed.** Found by an independent tester, on real processes. With its node paused and 100 lines a second, it went from a healthy node's line 178 to line 225.

**Cause.** It asks the next node for the lines since its last one, and a stream begins with only the newest 1,000 of those.

**Fix.** A stream that was asked for lines since a time, and whose opening is full, begins with `missed`.

**Test.** `a_stream_of_logs_that_cannot_begin_as_early_as_asked_says_so` in `crates/cli/tests/http/watching.rs`.

**Cost.** A needless `missed` if the lines fill the opening exactly.

**Independent review.** On real processes, the first case now warns. **Two relatives were still silent in 7c7f3a84**, since the command resumes from one time for all nodes and not from a cursor. With nodes 100 ms apart, a far node's newer line made it skip 4 or 5 lines of a healthy near node, 3 times of 3. With lines of 1,900 bytes a node keeps fewer than 1,000, so the opening is never full, and over 500 were lost, 2 times of 2. Each time it named only the node that had failed.

**Second fix.** The command now says that it may have missed lines whenever its stream ends. Logs are kept in memory and promise only that warning. `following_the_log_outlives_its_node` in `crates/cli/tests/everyday.rs` fails without it.

**Independent review of the second fix.** On real processes with b92f5080, the three cases that were silent each warned, 2 times of 2. They still lose lines, and over 500 of the long ones.
