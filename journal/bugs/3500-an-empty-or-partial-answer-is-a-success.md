# Bug 3500: `logs`, `top` and `trace` succeeded with nodes missing, or a mistyped name

**Fixed.** A tester of the operator's tools found it. A look at the other commands added a creator's `status`, and `scripts --creator`.

**Cause.** Missing nodes gave only a warning, and no filter's name was checked.

**Fix.** Each prints what it has, and exits with 1 if a node is missing. If a filter finds nothing, its names are looked up (`everyday/gathered.rs`). `logs --follow` only warns, since it may wait for what is about to be made.

**Cost.** A few requests after an empty answer. For `--handler`, the command loads each script that fits the filter, in a child process (`everyday/handlers.rs`). It only warns if there are over 500, or if it may not read one.

**The first fix** looked for a handler's name in one script's text. A tester showed that it took a typo that was part of any word, and any typo with no object given. It also refused computed names, and looked in the wrong creator's script.

**Tests.** `a_mistyped_filter_is_not_shown_as_empty`, `a_traces_handler_is_looked_for_in_every_script_that_fits` and `an_answer_that_lacks_a_node_is_printed_and_is_no_success`, in `crates/cli/tests/mistakes.rs`.
