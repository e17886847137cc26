# Bug 5502: a client's new changes got `expired` for a minute after a restore

**Fixed.** A tester of the clients found it, and 0.2.0 has it too. A Python client outlived a restore at the same addresses. Each of its new changes then got `expired`, for up to 60 s. Nothing was lost.

**Cause.** A brief key has the time of its shard's clock, which the restore had set back. Python and TypeScript kept their readings of the old world's clocks.

**Fix.** Any `expired`, also of a frame's event, makes them forget all their readings.

**Cost.** The changes that are under way until the first such answer still get it, and do not apply. They are not sent again under a new key, since `expired` does not settle a key.

**Test.** The first in TypeScript's `answers.test.js`, for both clients.
