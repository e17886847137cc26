# Bug 11427: new changes expired after a restore

**Fixed.** 0.4.0 has it. A tester found it (`admitted-8/new-changes-expire-after-a-restore`).

**How it showed.** A Python client outlived a restore, and 2 to 4 of its 20 new changes failed in doubt.

**Cause.** Their brief keys bore the old world's clock.

**Fix.** The client now learns that [its world has been replaced](../client-worlds.md). It forgets the clocks, and a change that no node has taken gets a new key. A new key after any `expired` was weighed, but a balancer's copy under the first could still apply.

**Test.** The last test of `nodes.test.js` makes the move. Only the input has a backup that is old enough to expire keys.

**Cost.** None.
