# Bug 502: an object whose script was deleted for a moment never ran `_init`

Found by two independent testers. 62b93f0 has it too.

**How it showed.** An object's `_init` was failing, or a script spawned the object, while its script was deleted. Once that was deployed again, the object served events with no `_init`.
If the script had `state_version = 2`, `_upgrade` then converted state that already had the new shape, and 5 cents became 500. A half-done `_init` was abandoned in the same way.

**Cause.** A deletion deploys an empty script. That passed for code of version 1 with no `_init`, so the object was opened, and a spawn planned no start.

**Fix.** While the script is deleted, a start fails with `not_found` and is tried again as any failed one is. A half-done one keeps its own code. A spawn plans a start, unless the spawner
runs that same script and its code has no `_init`: then the state has that code's version, and is upgraded as usual.

**Tests.** The first four in `crates/sim/tests/stories/script_changes.rs`. The third passed before, and guards that exception.

**Cost.** Such an object keeps a timer that fires once a minute until its script is back. Objects that have already skipped `_init` cannot be told from others.

**Independent review.** Both first cases passed. 2,904 objects were spawned while their script was deleted and deployed again with rising versions, in four runs on five real nodes with 56 kills and pauses in all.
Each ran `_init` once.
