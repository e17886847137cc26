# Bug 1600: a mistyped revocation reported success

**Found by** a tester of the operator's tools.

**How it showed.** `token revoke` printed `revoked` for a wrong id, and for a rotated one whose successor stayed live.

**Cause.** The register revokes any number, and its reply named the number whether or not a token had it.

**The fix.** The reply carries the mark `NOT_KNOWN_LIVE`. The route then leaves the id out, and the command exits with 1. The number is still barred, since a token from before the register, or from after a restored backup, is live and not listed. A first try emptied the reply, which would have skipped the wait for nodes to save the revocation.

**Tests.** `revoking_an_id_that_no_live_token_has_is_no_success` in `crates/cli/tests/mistakes.rs`.

**Cost.** A second revocation without the first one's key exits with 1. During an upgrade, a node of 0.2.0 shows the mark as the id `0000000000000002`.
