# Bug 1605: `load` dropped a repeated field

**Found by** a tester of the operator's tools.

**How it showed.** A line with `items` twice lost the first, with exit code 0.

**Cause.** The command parsed each line into a map.

**The fix.** It parses into the type that the HTTP routes use.

**Tests.** `a_load_refuses_a_line_that_repeats_a_field` in `crates/cli/tests/mistakes.rs`.

**Cost.** None.
