# Bug 3500: `logs`, `top` and `trace` succeeded with nodes missing, or a mistyped name

**Fixed.** A tester of the operator's tools found it. A look at the other commands added a creator's `status`, and `scripts --creator`.

**Cause.** Missing nodes gave only a warning, and no filter's name was checked.

**Fix.** Each prints what it has, and exits with 1 if a node is missing. If a filter finds nothing, its names are looked up (`everyday/gathered.rs`). `logs --follow` only warns, since it may wait for what is about to be made.

**Cost.** A few requests after an empty answer. A handler's name is checked only with its object, or its script and creator, and only against the source's text. So a computed name counts as unknown.

**Tests.** `a_mistyped_filter_is_not_shown_as_empty` and `an_answer_that_lacks_a_node_is_printed_and_is_no_success`, in `crates/cli/tests/mistakes.rs`.
