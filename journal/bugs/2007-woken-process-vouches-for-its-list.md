# Bug 2007: a woken process and an old disk revive a revoked token

**Open.** A tester showed it on real processes. It is [bug 1420](1420-revoked-token-after-two-old-disks.md), with a process that wakes after its twin in the place of one old disk.

**Cause.** A node that has not restarted says that its list is not from an old disk. That was added so that a blip would not end all tokens.

**Why it is open.** To count such a node as doubtful closes this, and brings that outage back. It should count so only while a proof of its log has lapsed. That was not built.

**Test.** None yet. The simulator has no twins, and a story that swapped an earlier process in did not show it.
