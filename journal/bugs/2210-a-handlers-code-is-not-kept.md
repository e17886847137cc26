# Bug 2210: a node crashed on a handler whose code its shard had forgotten

**Fixed.**

The simulator found it, with seeds 81002561, 81004848 and 81005158. A new owner, or a backup, panicked with "a handler's code is kept".

**Cause.** Since [1211](1211-an-upgrade-revives-replaced-code.md), events during a waiting upgrade run on a version from the script's replica. The shard had forgotten that version if no handler used it, and did not log it again.

**Fix.** Whenever a handler's start is logged, so is its code, unless the shard has it. That costs one lookup.

The test is `a_handler_that_began_on_code_which_its_shard_had_forgotten_outlasts_its_owner`, in `crates/sim/tests/stories/script_changes.rs`.
