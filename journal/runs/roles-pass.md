# An independent pass through the table of roles

The pass took the table in docs/http-api.md as its oracle, and ran against four real nodes. It found no request that a role could make and should not, and no private value in an answer.

| What was tried | Where it is now |
|---|---|
| 41 requests, each over HTTP and the binary protocol, by six holders at four objects. The holders include game servers named `operator` and after a creator. The objects are bare and in a region, the operator's and a creator's. | `crates/cli/tests/http/role_sweep.rs` |
| Each of those answers, with follows, peeks, streams and logs, was searched for a value that lies only in private fields, stores and keys. One handler fails with it in the runtime's message. | The same |
| The same requests, with deploys, restores, backups and drains, at the map's and scripts' own ids. Every binary request claims to act for the operator. | The same |
| All 43 routes of openapi.yaml with no token, a revoked one, one whose role was edited, a metrics token, a game server's and a creator's | Run once. The first three reach only the health routes |
| A node that starts after a revocation with its own disk, an empty one or an old one, while no other can answer it | `crates/cli/tests/http/revoked.rs` |

One thing falls short of "an avatar is an operator's bare-named object". An event that names a creator's bare object still starts, and only its handler's uses of that id are refused.
[Bug 39](../bugs/39-game-token-spends-any-object.md) has the reason, and [bug 373](../bugs/373-false-avatar-by-send-or-watch.md) what is left.

## docs/security.md

Its limits were compared with the constants. File modes, the certificates' names and dates, and the refusal of TLS 1.2 on both ports were checked on a running cluster.
It had left out that `/openapi.yaml` needs no token, that creators read others' public fields, and that a call which a restore sends again skips the check of its avatar.

Its account of the advisories holds. raft-rs 0.7.0 parses protobuf in two places, both under `MsgPropose`, which `log` never makes. `log` does not use the read index, whose table is the only
one that raft-rs keys by bytes. The lockfile has `rand` 0.8.8. The advisories' own texts were not read again.
