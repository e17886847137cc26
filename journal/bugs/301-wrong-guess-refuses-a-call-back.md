# Bug 301: a wrong guess about a callee refused its call back

Found by an independent review. A purse paid a bank 300 ms away, and its client then had it pay a nearby purse. Both callees' handlers were named `receive`. The bank's call back got `conflict`, so the
gold was debited and never credited. Release 62b93f0 ran that call back as a handler of its own, which is [bug 19](19-call-back-oversells.md).

**Cause.** After 100 ms a caller with requests behind it went by what other callees of that name had said. It then held no claim, and nothing noted who passed it, so any call back that wrote was refused.

**Fix.** No caller guesses. It asks until it hears, or until its call's time is up. One that will take the gate whatever it hears still stops early, since it risks nothing by that.

| Earlier try | Result |
|---|---|
| A guesser records who passes it, so that its call back gets a place before or after them | The call back was still refused if later events had clashed both with it and with its caller |
| Ask for three of the node's measured round trips | Served links that are always slow, but not one that turns slow, a node that had not been heard, or a failover |
| Ask for as long as the callee's node is heard | Nodes that share no group send each other nothing, so a healthy one is silent too |
| Take the gate after 100 ms, and never guess | With a callee 300 ms away, a client's plain write passed its earlier event in the line (`order-of-a-clients-events.test.luau`). Other clients waited for a failed callee too. |

**Test.** `crates/cli/tests/bugs/callees-of-one-name.test.luau`. The case of a link that turns slow failed before this fix.

**Cost.** [Bug 380](380-question-delays-its-client.md) has grown. A client's later requests to the object wait for a failed callee's failover, or for the call's timeout, where they waited 100 ms. Other senders do not wait.
Seven cases that held that wait to about 100 ms are now marked. In one run of the independent history check's `near` part, with 35 faults, 3 of 10,618 bystanders' requests were too slow, at 258 to 275 ms, and none failed. Nothing changes while callees answer within 100 ms.
With a callee 700 ms away and the default timeout, the event's answer is `timeout` though its work is done. That was so before this fix too, but 62b93f0 asks no question, and answered in time.

**Independent review of the fix.** On real nodes, 30 purses paid a bank whose node was paused for 200 or 1,200 ms, and then a nearby purse. Every call back was credited once.
Those requests went over HTTP and also passed before the fix, so they show only that it broke nothing there.
An older fault came to light: a caller that is turned away and starts again loses its deadline. It waited in line past that, and then applied, in 10 of 10 runs.
