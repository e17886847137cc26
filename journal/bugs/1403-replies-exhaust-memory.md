# Bug 1403: the results of replies exhausted a node's memory

**Found by** a tester of limits and guards.

**How it showed.** 12,000 replies of 60 KB came at once. A shard with a budget of 17 MiB grew to 256, and its nodes crashed, again after each restart.

**Cause.** A reply's timer was admitted at 600 bytes. Its result was then checked only against the object's 4 MiB.

**The fix.** A result must fit the reserve for work under way, or the reply gets `partial`. An error that does not fit loses its message.

**Tests.** The first in `crates/sim/tests/stories/neighbours.rs`. The simulator now asserts after every step that no shard is past its budget and reserves.

**Cost.** A reply in a full shard can lose its result.
