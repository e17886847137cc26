# Bug 1508: the command `deploy` skipped a file and exited with 0

**Found by** a tester of the operator's tools: a sign showed a new price, and its stall charged the old one.

**Cause.** A required file that failed `check` for any reason was taken for a mere module.

**Fix.** It is one only if it is no table of handlers, and, for a deploy, no live script has its name. `check` shares the first rule.

**Test.** `a_script_that_another_requires_is_never_skipped_for_its_problems`. **Cost.** One read for each such module.
