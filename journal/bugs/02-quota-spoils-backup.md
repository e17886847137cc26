# Bug 02: a script near its limit, or a full quota of keys, made a backup impossible to restore

**How it showed.** `restore` stopped at a script whose top-level code took close to 3 ms. It also stopped, with `overloaded`, if a
script with a full quota of keys had a call under way.

**Cause.** A restore compiled each script as a new deploy, against the clock and its creator's quota. It gives each open call a key, and
held that key to the quota too.

**Fix.** A restore compiles with a node's allowance (`Purpose::Restore`), and outside the quota. Only an operator may now send
`RestoreScript`, or any creator could have used it to pass both. A script that still fails is set aside, and a stand-in with no handlers
takes its place, so that neither an older version nor the operator's script of that name runs on its objects.

The keys that a restore makes are one byte longer than a script's can be, and no quota applies to those. Exempting only the restore's own
request was not enough: a call that had yet to arrive was then refused when it did.

**Tests.** In `crates/sim/tests/stories/whole_restores.rs`: `a_script_is_restored_past_the_limits_of_a_deploy_and_only_by_an_operator`,
`a_call_is_answered_after_a_restore_though_its_senders_quota_of_keys_is_full` and `an_object_at_each_of_its_limits_comes_back`.

**Cost.** A restored shard can start over a quota, and then refuses growth until it is under it.
