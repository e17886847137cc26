# Bug 2007: a woken process and an old disk revived a revoked token

**Fixed.** A tester showed it on real processes. It is [bug 1420](1420-revoked-token-after-two-old-disks.md), with a process that wakes after its twin in the place of one old disk.

**Cause.** A node that had not restarted said that its list was not from an old disk. That was added so that a blip would not end all tokens.

**Fix.** A list that was out of touch counts as possibly old if another of the bare majority has restarted. A blip alone still ends no token.

**Cost.** If a bare majority has both a blip and a restart, it takes no token until one more node answers or is declared lost. Two woken processes, each with a twin, and no restart still pass for a blip.

**Test.** `nor_do_one_and_a_process_that_wakes_after_its_twin` in `crates/sim/tests/stories/tokens.rs`.
