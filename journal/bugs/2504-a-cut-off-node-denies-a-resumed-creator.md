# Bug 2504: a node that was cut off denied a creator who had been resumed

**Found by** a tester who checked a record against every promise.

The answer was 401, so clients gave up and did not move to another node.

**Cause.** The token was judged by the old list before that list's age. That is right for a revocation, which is for good.

**Fix.** An old list decides only revocations. A suspended creator gets `refused` there, like everyone else.

**Test.** `an_old_list_denies_a_revoked_token_but_cannot_tell_whether_a_suspension_has_ended` in the gateway's `tokens.rs`.

**Cost.** None.
