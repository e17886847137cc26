# Anchors: when a node may trust its revocations

## The problem

Once a revocation is answered, no node may take the token, and a suspended creator's handlers may not start. The directory may be down meanwhile, and nodes may be cut off in groups.
Version 0.4.0 inferred twice what it could have asked. A node took its belief in an owner for a sign that its list was current ([bug 11604](bugs/11604-a-cut-off-node-takes-a-revoked-token.md)). The director took the map's members for a shard's voters ([bug 11605](bugs/11605-a-move-or-a-twin-hides-a-revocation.md)).

## The rule

1. The director waits until every quorum that a shard could have includes a process with the revocation. It answers 3 s later.
2. A node is anchored for 2 s from the moment at which a quorum of one of its shards sent it their lists, by its own clock. The director's word or a majority's does too.
3. Only an anchored node takes tokens or runs scripts.

A quorum's lists that were sent after the moment of step 1 hold the revocation. Earlier ones have run out before the answer.

## Options

| Option | Outcome |
|---|---|
| Cap the patience of a stalling node | Rejected. It leaves 3 s, and the rule would still rest on a belief. |
| Anchor an owner by its lease | Rejected. A lease shows that followers are there, and not that their lists have come. Followers have no such proof at all. |
| Ask a quorum for its lists | Chosen. It needs no new message, so nodes of 0.4.0 answer too. |
| Stop only timers, watches and sends on a node that is not anchored | Rejected. One condition in `has_work` covers every way to start a handler. |
| Answer a revocation only once every shard's owner has it | Rejected. It would time out whenever one shard waits. |

The questions travel in the log's class, since a node now stops without their answers, and a burst of updates can hold up the class of streams.
A node asks one shard's voters every 0.5 to 0.9 s, and all its shards' once its anchor is a second old. In a simulated cluster of eight under 1,000 events a second, that was 240 messages beside 20,000 of the log.
