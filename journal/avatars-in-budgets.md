# Avatars in the memory budgets

## The problem

In 7cc21189 nothing limited the operators' objects, and every avatar is one. A study of failures gave nodes 1 GiB each under `ulimit -d`. They bore 250 MB of state a node. Near 400 MB five of six aborted,
since each takeover overloaded the next node, and they aborted again at every restart. Only more memory brought the world back. `status` had said nothing.

## The rule

The operators are now a holder like any other: they may have three times what stays free, which is three quarters of a budget if they are alone. The existing reserve, `limit` and the rules for a shard that opens
past its budget all apply, so there is no new mechanism.

| Option | Outcome |
|---|---|
| Exactly the creators' rule | Three creators can take 98% of a shard, and then no player could sign up. So the operators may always have half a budget, which the old rule already had to allow for. |
| A larger bound of their own, near what a node can bear | The budget is sized for a node that owns twice its shards with full reserves. A larger bound would hold only until a failure, which is when the nodes aborted. |
| Watching the process's memory | It differs from owner to owner, and says nothing of whether an heir has room. |
| Only a warning | Plain growth would still abort a node. |

The price is that growth stops early: at about a tenth of a node's memory, where the study's nodes bore a quarter with no failure. The target of 200,000 objects a server fits in 2 GiB if their states average 600 bytes.

Three things still pass, so that a full world can be run and shrunk: the operators' deploys, their sleeping handlers, which have a bound of their own, and their keys, which have quotas and expire. Those quotas do not scale with memory.
`set-script` used to be checked as a new object of 256 bytes, and is no longer. What the operators hold past three quarters does not count against creators, as was already so for a creator in the reserve.

A shard logs where its reserve begins, and 7cc21189 left avatars out of that figure. An owner that finds its shard past the whole reserve now measures it afresh, or handlers that were under way at the upgrade would wait for room for ever.

## Measured

Five nodes of 768 MiB on loopback were loaded with avatars of 4 KB. The load got `limit` at 61,890 avatars, with each node at 125 to 160 MB. No node ended, every sampled avatar answered, and `status` warned.

## Tests

The last five stories of `budget.rs`, and `crates/cli/tests/http/crowding.rs` on real processes under `ulimit -d`. Five older stories had used the operators' exemption to overfill a shard. They now fill it under a larger budget.
