# Bug 1403: the results of replies exhausted a node's memory

**Found by** a tester of limits and guards.

**How it showed.** 12,000 replies of 60 KB came at once. A shard with a budget of 17 MiB grew to 256, and its nodes crashed, again after each restart.

**Cause.** A reply's timer was admitted at 600 bytes. Its result was then checked only against the object's 4 MiB.

**The fix.** A result must fit the reserve for work under way, or it stays with the callee's shard, and is asked for again once there is room. The first fix gave such a reply `partial`, which 0.2.0 did only past an object's 4 MiB.

**Tests.** The first in `crates/sim/tests/stories/neighbours.rs`. The simulator now asserts after every step that no shard is past its budget and reserves.

**Cost.** A reply in a full shard comes later, and gets `timeout` if its minute passes first.
