# Bug 11412: one slow call sent all others to a dead node

**Fixed.** 0.4.0 has it. A tester found it (`clients-8/slow-call-sends-all-others-to-a-dead-node`).

**How it showed.** With one silent node, a handler that slept for 2.5 s cost 195 of 1,200 frames.

**Cause.** Any error that was not final moved the whole client to the next node, and nothing remembered which nodes were silent.

**Fix.** The client leaves a node that is silent, cut off or a stranger, and passes it over for 30 s. Any other error moves only that call. The client also moves to a node that has just served such a resend, since its own node may have a trouble that it does not name.

**Test.** "stays with a node that answers", in `nodes.test.js`.

**Cost.** None.
