# Bug 3503: `failed --retry` counted the run of a watch that had ended

**Fixed.** It was a lead of a tester of the operator's tools. The command said that it had retried one failure. Nothing ran, and the entry left the list.

**Cause.** A watch's retry only asks for its next run, and no one checked that it was still set.

**Fix.** Such an entry stays listed. A retry of all passes over it, and one by its number gets `conflict`. That costs nothing.

**Test.** The last in `crates/cli/tests/bugs/saved-work-stays.test.luau`.
