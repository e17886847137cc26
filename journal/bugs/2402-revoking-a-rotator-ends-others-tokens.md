# Bug 2402: revoking a token that had rotated another ended tokens that it had never seen

**Found by** a review of [bug 1422](1422-rotation-shields-tokens.md).

**How it showed.** Eve rotated `ci`, which had made every game server's token. Revoking Eve then ended them all. And a colleague of Eve's could not rotate the new `ci`, which 0.2.0 allowed.

**Cause.** A token has one maker. The new token needed the asker as that, and the children that passed to it needed their own ancestors.

**The fix.** Where one maker cannot say both, the children pass to the old token's maker, and the register lists them as the new token's *wards*. They end when it is revoked by name, and not when it falls with the asker. A second maker in each record would have changed what released clients decode.

**A mistake in the first fix.** A tester found that a token which revoked its own maker did not take its place as a ward. It now does.

**Tests.** The last three in `crates/cli/tests/http/tokens.rs`. The first of them expected the refusal, and now checks that this rotation too shields no token.

**Cost.** `token list` shows such a child under the old token's maker. Until an upgrade from 0.2.0 is finished, such a rotation is refused.
