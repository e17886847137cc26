# Bug 2212: a kept table hides a rival's edit where no deploy has checked that

**Open.** It is what the fix of [1217](1217-a-kept-table-hides-a-rivals-edit.md) has left.

A stored script, and a sleep with `hold = false`, still read a kept table as it was. So does a sleeper whose rival runs a later version with a new edit.

**Why it is open.** That page has the ways that were tried or turned down at run time. A handler avoids it by fetching the table again.

The marked test is `a_sleeper_that_no_deploy_has_checked_sees_a_rivals_edit`, in `crates/script/tests/engine/names.rs`.
