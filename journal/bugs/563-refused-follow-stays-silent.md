# Bug 563: an object that a `Following` had been refused could not be added again

Found by an independent tester.

**How it showed.** A creator's 1,001st `Following::add` got `limit`. The program removed two others and added it again, and got neither a view nor an error.

**Cause.** The stream kept the refused id in its set, and took the second `add` for a repeat.

**Fix.** Every `add` goes to the driver, which knows whether the stream follows that object.

**Test.** The second half of `a_creators_follow_past_the_limit_gets_an_error_and_the_others_go_on` in `crates/cli/tests/http/library.rs`. It fails without the fix.

**Cost.** A message to the driver for each repeated `add`.

**Independent review.** On real processes, the refused object got its view when it was added again after two removals. No fault was found in that one run.
