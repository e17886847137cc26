# Bug 11405: overlapping calls changed places in Python and TypeScript

**Fixed.** 0.4.0 has it. A tester found it (`clients-8/balancer-reorders-overlapping-calls and withdrawal-passes-its-offer`).

**How it showed.** Behind nginx, 71 to 76 of 800 events ran before the one ahead. `withdraw`, `place` and `set_script` always passed calls that waited for a batch.

**Cause.** A batch's head says only that its calls have left that gateway, and a balancer has many gateways behind one URL. Later calls also stopped waiting after 50 ms or a second. Three methods did not queue at all.

**Fix.** A call leaves only when each earlier call to its object has ended, has been started by the owner, or is ahead of it in the same batch. See [the design](../client-order.md).

**Test.** `nodes.test.js`, `batches.test.js`, `cases.test.js`, and `a_slow_call_is_said_to_have_started_only_to_a_caller_who_names_itself`.

**Cost.** A call to a busy object waits for the batch before it to be answered. The design's page has the rates.
