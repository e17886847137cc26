# Bug 5201: tokens with many regions stopped `restore --keep-tokens`

**Fixed.** A tester of the operator's tools found it on real processes, with no fault. 0.2.0 does the same.

**How it showed.** A world had 1,000 game tokens of 30 regions each. Its backup exited with 0, and each restore that kept the tokens stopped with "the request is larger than 524288 bytes".

**Cause.** The command sent the tokens a thousand at a time, whatever their size.

**Fix.** It counts their bytes too. One token's list of wards had no bound either, so it goes in parts, which the director adds together.

**Cost.** None.

**Test.** `a_restore_keeps_tokens_and_wards_that_fill_several_requests`, in `crates/cli/tests/http/restores.rs`.
