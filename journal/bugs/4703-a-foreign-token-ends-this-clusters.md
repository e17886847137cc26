# Bug 4703: revoking another cluster's root token ended this cluster's

**Fixed.** A tester of the operator's tools showed it on real processes, and in 0.2.0 too.

**How it showed.** `token revoke` with another cluster's root token exited with 0, and the operator and every game server lost theirs. `token rotate` with one wrong digit printed a new token, and the old one stayed live.
And if a balancer repeated the rotation of one's own token, the command said `denied`, though that had applied.

**Cause.** The command took the id out of a whole token without checking its signature, and every root's id is 0. It took a first try's `denied` for that try's own outcome.

**Fix.** The cluster checks a whole token first, also the one in a `--client-file` that would be replaced. If a command that would end its own token hears that this has ended, it is in doubt, and advises `token recover`.

**Wrong tries.** Any refusal of `whoami` first counted as foreign, so no metrics token could be rotated. A second tester found that a token with a line's end could no longer be revoked, so that is trimmed. Checking one's own token before each change cost every such command a request that could be lost.

**Tests.** `a_token_that_is_not_this_clusters_ends_none_that_is` in `crates/cli/tests/http/tokens.rs`, and the end of `a_change_whose_answer_is_lost_is_in_doubt_or_gets_its_real_outcome`.
Where every answer is lost, that test now names its token by id. A whole one is refused there with nothing done, which it also asserts.

**Cost.** One request, if a whole token is given.
