# Bug 40: a revoked token minted coins through a node that had just started

## How it showed

A node that was down at the revocation, or had an empty or old disk, took the token for up to 0.9 s. It minted up to 420 coins.

## Cause

The gateway began with the list from its own disk. It acted for the holder under the node's token, and owners took its word.

## Fix

Two checks, each of which stops the minting:

- A node answers `refused` to every token, over HTTP and the binary protocol, until its list is current (`node/revocations.rs`).
- The gateway sends the token's id with each request, and the owner checks it against its own node's list. That also covers a node that
  was paused or cut off.

Waiting only for the director would break promise 5, so the lists of several other machines count too. Those of nodes that have
just started count only 40 s after they first answer. A node writes its list after the director has answered, so one power cut can take the last revocation from
every list but the director's log.

The owner's check comes before the key's, so its refusal says nothing of an earlier try, and the gateway turns it into `timeout` after
one. Making, rotating and revoking skip that check, since the register makes its own after the key. Otherwise a slow rotation of the
caller's own token would lose its answer.

An independent review broke the first version. A node that had been paused during a revocation served peeks and logs to the token as it woke, since
those pass no owner's check. So a node is also unsure once it has heard no other machine for a second. Its gateway's trust runs out by the clock,
because that thread may wake before the core. A request waits for the node to be sure again, so a short stall fails nothing.

The same review's blackout showed a second fault. That wait ran from the node's own start, so one that had been up alone trusted the others as they started.

## Tests

`a_node_that_was_down_at_a_revocation_never_takes_the_token` in `crates/cli/tests/http/revoked.rs`, its twins for a pause and for an empty or old disk, and six stories in
`crates/sim/tests/stories/tokens.rs`: a cut, a start while cut off, a start with the directory down, a start of all nodes without it, a start long before the others, and the owner's check.

## Cost

| | |
|---|---|
| Protocol | Two messages between nodes, and about 22 bytes in each request from a gateway |
| Availability | A node takes tokens one round trip later. After a restart of all nodes with the directory down, 40 s later. A node that starts and reaches too few machines serves no token at all, so `status` and `/metrics` do not work there. A node that is cut off serves no peeks. |

An independent review tried a blackout in which the node that had missed the revocation ran alone, and that held. It found that a node which was paused during the revocation served the token from its replicas and logs as it resumed.
