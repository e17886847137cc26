# Bug 11421: one large number refused a whole batch

**Fixed.** 0.4.0 has it. A tester found it (`clients-8/one-large-number-refuses-a-whole-batch`).

**How it showed.** None of 100 good calls was made.

**Cause.** The search for whole numbers beyond 2^53 covered each line's raw body.

**Fix.** Lines are read with `parse_envelope`, as frames are. Each route's own parser makes that search.

**Test.** `a_number_that_is_too_large_refuses_only_its_own_call`.

**Cost.** None.
