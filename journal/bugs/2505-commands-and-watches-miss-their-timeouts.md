# Bug 2505: commands gave up at once or took four timeouts, and a watch outlasted its own

**Found by** a new test, which runs one table of faults against every client. The third row is a tester's lead.

| How it showed | Cause | Fix |
|---|---|---|
| A command failed after 20 ms of a short outage | It tried each machine's handshake once | It tries until its timeout, unless nothing listens |
| `token` gave up after 100 ms if answers were cut, and took 10 s of a timeout of 2.5 s if they were dropped | It asked each node once, each with the whole timeout | All tries share one deadline, and go round again |
| With a short timeout and a shard down, `scripts` said that no node answers | The node took its own 5 s | A read gives the node three quarters of its time |
| A Python watch was 3.7 s late to give up, and two minutes on a line that trickled | Its time began at its first failure, and no deadline covered the answer's head | Opening a stream has the time that is left |

TypeScript's watch had the same flaw at other timeouts, and is mended likewise. At first one silent node could take all of a short timeout, as a tester showed. Each now gets half of what is left.

Cutting a slow node's try short would have failed commands whose answer takes most of the timeout. So that try stays open while the next node is asked.

**Tests.** `faults.test.js`, beside the TypeScript client, and `http/deadlines.rs`.

**Cost.** A command at a cluster that is paused or unreachable takes its whole timeout. A slow `status` may be gathered by several nodes.
