# Bug 2007: a woken process and an old disk revive a revoked token

**Open.** A tester showed it on real processes. It is [bug 1420](1420-revoked-token-after-two-old-disks.md), with a process that wakes after its twin in the place of one old disk.

**Cause.** A node that has not restarted says that its list is not from an old disk. That was added so that a blip would not end all tokens.

**Tried.** A node that was out of touch counted as doubtful beside one that had restarted. That refused the token, but the woken node did not check tokens within 3 s of the last node's return. That was not traced, so the change was taken out.

**Test.** `nor_do_one_and_a_process_that_wakes_after_its_twin` in `stories/tokens.rs` is marked as expected to fail.
