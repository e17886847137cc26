# Bug 5202: `restore --keep-tokens` revoked the token that it ran with

**Fixed.** A tester of the operator's tools found it on real processes, with no fault. 0.2.0 does the same.

**How it showed.** The old world had ended its root token. The new cluster had the old credentials, and the operator restored with a token that the root token had made there.
The command waited a minute and stopped with no object restored. Neither token worked any more.

**Cause.** The command repeats the backup's revocations, and each ends its token's descendants in the new cluster too. It had asked only whether its own token was among them, and not that token's makers.

**Fix.** It makes them in its own token's name. The register never ends the token that asks, nor those that it has made.

**Cost.** The director looks at each token once more for each revocation.

**Test.** `a_restore_that_keeps_tokens_outlives_the_revoked_maker_of_its_own`, in `crates/cli/tests/http/tokens.rs`.
