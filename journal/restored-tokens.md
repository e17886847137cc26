# Tokens after a restore

**Problem.** A node checks a token by its signature and a list of revoked numbers. A restore under the old credentials brought
back the list as it was at the backup, so a token that had leaked and been revoked since then worked again.

These were decided by reasoning. `crates/cli/tests/http/tokens.rs` holds them.

| Option | Outcome |
|---|---|
| Revoke each token that the backup lists | Rejected: it misses one that was both made and revoked after the backup. |
| Change the secret | Rejected: it also names the cluster and keys its links, so every node would need new files and a restart. |
| Accept only tokens in the register | Rejected: every node would need the register, and a new token would fail wherever the news had not arrived. |
| Begin each new token's number with a random *era*, and mark the era and the retirement in the list of revoked numbers | Chosen. Nodes, switches, disks and backups already carry that list, so no stored form changes. An old token falls in the era once in 2^32. |

**The restorer's own token.** Sparing it would be simplest for scripts. But a copy of the credentials from the cluster's first day
holds the root token, which is the likeliest to have been passed around and revoked. So under the old credentials it is
replaced, and the new one is saved before any is ended. Tokens made on the new cluster before the restore end too, since a
leaked one could have made them. Under new credentials those and the root token are kept.
