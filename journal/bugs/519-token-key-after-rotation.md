# Bug 519: a keyed change to the tokens is `invalid` under its holder's next token

**Open.** It is an error, and not a wrong answer.

**How it showed.** Found by an independent tester, on real processes. `token game north --key K` applied. After the caller's token had been rotated, the same command said that the key was used with a different request. Nothing applies twice.

**Cause.** The request names the token that asks, so that what a leaked token made is revoked with it. The key's fingerprint covers that.

**Fix.** None. Leaving the asker out would let a leaked token fetch a secret that its holder's other token made, and that secret would outlive the leak's revocation.
A revocation returns no secret, but it spares the token that asks, so under another token it is another request. It is safe to repeat under a new key. No fix is left to try.

**Test.** `a_keyed_change_to_the_tokens_gives_its_outcome_to_the_holders_next_token` in `crates/cli/tests/http/tokens.rs`, marked.

**Cost.** None.
