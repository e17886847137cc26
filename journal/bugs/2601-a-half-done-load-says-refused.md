# Bug 2601: the command `load` called a half-done load refused

**Fixed.** A tester of the operator's tools found it on real processes. With two of six nodes dead it made 51 of 100 objects, and gave the code `refused`.

**Cause.** It passed on the first failed line's code. Only the route and the Python client had been mended.

**Fix.** Once it has made an object, a code that turns a request away becomes `timeout`. That costs nothing.

**Test.** `a_load_is_called_turned_away_only_if_it_has_made_nothing` in `crates/cli/src/everyday/load.rs`.
