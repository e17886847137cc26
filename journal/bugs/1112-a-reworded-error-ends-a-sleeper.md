# Bug 1112: a longer list of options in an error ended a sleeper of 7cc21189

**Fixed.** A tester of the operator's tools found it.

A paid handler had caught the error for an unknown option of `world.call`, and stored its message. After the upgrade its replay failed.

**Cause.** The message lists the options, which had gained `hold`.

**Fix.** Such a handler's writes and calls have their old options. It may have stored the longer list under 0.2.0, so a replay that fails is tried once with that. That one more try is the cost.

**Test.** `a_handler_of_7cc21189_is_replayed_with_the_list_of_options_that_it_was_told`, in `crates/script/tests/engine/releases.rs`.
