# Bug 1508: the command `deploy` skipped a file and exited with 0

**Found by** a tester of the operator's tools: a sign showed a new price, and its stall charged the old one.

**Cause.** A required file that failed `check` for any reason was taken for a mere module.

**Fix.** It is one only if it cannot stand alone, and, for a deploy, no live script has its name. Such a file returns no table, names a handler that it lacks, has a name that no script may have, or cannot be bundled from its own folder. `check` shares the first rule.

The first fix asked whether the file compiled. A tester showed that this refused a helper which sets a timer for its script's handler, and still skipped a script with a bad `state_version`.

**Tests.** `a_script_that_another_requires_is_never_skipped_for_its_problems` and `a_required_file_is_a_mere_module_only_if_it_cannot_stand_alone`.

**Cost.** One read for each such module. A module with a `max_age_ms` that is no number is taken for a bad script, if it is among the files given.
