# Bug 54: one object whose `_init` waited stopped another creator's calls, and could not be deleted

Once 10,000 requests waited for such an object, one more send stopped all of its creator's letters between two shards. The operator's
delete and `set-script` got `overloaded`. A single parked send did the same after 64 MiB of other calls' results.

**Cause.** The limit on one object's parked requests was checked at admission. There it refused every request to the object, and a send
that is not admitted blocks its channel. A parked send was never answered, so it also stayed its channel's oldest open letter.

**Fix** (`owner/parking.rs`).

- The limit applies only to a request that would be parked.
- A send that has stayed parked for 2 to 4 s, or that finds the park full, is logged at its object and answered. So is one in its pair's line.
  If there is no room for that, it goes on its sender's list of failures.
- `set-script --init` ends a start that is still waiting.
- An open letter pins no later outcomes: see [bug 85](85-one-request-pins-the-rest.md).

Logging every parked send at once is simpler. But a call would then pass earlier sends to an object that has just been spawned.

**Test.** `crates/sim/tests/stories/channels.rs`.

**Cost.** Sends past an object's 16 MiB used to wait at their sender, and now need `failed --retry`. A call may pass sends that have been logged, and
those go with their object if it is deleted.

**Independent review.** 108 runs of sends to a start that waits or fails, with crashes, delivered each once and in order.
