# Bug 1422: a rotation shielded tokens from a revocation

**Found by** a tester of the tools.

**How it showed.** Eve made the token `ci`, and with that a game token. The root token rotated `ci`. Revoking Eve then left the game token working.

**Cause.** The new token's maker was the asker, and the old one's children moved under it. So they left their ancestors' family.

**The fix.** If the old token has children, the new one's maker is the lower of the asker and the old maker, so both stay its ancestors. If neither descends from the other, the rotation is refused. A second maker for each token would allow it, but would change the register's records and every listing.

**Tests.** The last in `crates/cli/tests/http/tokens.rs`.

**Cost.** Revoking Eve now ends the new `ci` too. [Bug 2402](2402-revoking-a-rotator-ends-others-tokens.md) has since removed the refusal.
