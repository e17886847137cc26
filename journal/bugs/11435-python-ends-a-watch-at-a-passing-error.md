# Bug 11435: Python ended a watch at an error that would have passed

**Fixed.** 0.4.0 has it. A tester found it by reading.

**How it showed.** If a node ended a stream with an error such as `overloaded`, Python raised it. TypeScript went on at another node.

**Cause.** Python judged only the errors that came before a stream began.

**Fix.** `Stream` judges both kinds in one place, after it has handed over the earlier events.

**Test.** `test_a_watch_goes_on_after_an_error_that_may_pass_and_ends_at_any_other`, with a mock. No real node was made to send such an error.

**Cost.** None.
