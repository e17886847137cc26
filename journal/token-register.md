# Revoking a token and all that it made

**Problem.** Tokens were signed and then forgotten, so nothing could list them, and revoking an operator left working every
token that the operator had made. The root token could not be revoked at all, because the nodes' own clients used it, and it
sat in `cluster.json`, which the docs told people to hand to game servers. `POST /v1/tokens` ignored its key, so a lost answer
left a live token that no one knew of.

These were decided by reasoning. `crates/cli/tests/http/tokens.rs` holds them.

| Question | Rejected | Chosen |
|---|---|---|
| How does a revocation reach descendants? | Each token carries its ancestors' ids. No register is needed, but tokens grow, listing still needs one, and a rotation would end every child. | The director keeps a register, and adds the whole family to the map's revoked list in one log entry. A node's check stays one lookup. |
| Where is the register? | In the map, which every node and client receives, and whose stored form would change. Or one object for each token, which makes a revocation scan the shard. | One object beside the map, changed by patches. A change copies the table, about 70 bytes a token, so there may be 100,000. |
| How is making a token idempotent? | Deriving the id from the key, which binds the key to a dead token for ever | The director draws the id, so the request has no random part and takes an ordinary key. The gateway signs the remembered record again. |
| What do nodes use? | The peer token, which no client port accepts | An operator token of their own, derived from the secret and written nowhere. It also lets `token recover` end a lock-out. |
| What of tokens older than the register? | Listing each when it is first seen, which misses just the ones that lie in wait | They are signed differently from listed ones, so one revocation, `unlisted`, ends them all. |
| Does rotating end the children? | Yes: then rotating the root token would cut off every game server and creator | No, they pass to the new token. Revoking is the way to end them. |

**A trap in backups.** The root token shows id 0 in every cluster. Had its revocation been stored as 0, restoring that backup
under new credentials would have revoked the restorer's own token half way. It is stored under a number derived from the secret.

**Cost.** Making a token now needs the directory's shard to be up. Checking one does not.
