# Bug 1420: in a small cluster, two old disks revive a revoked token

**Found by** a tester of the known limits.

**How it showed.** Of four nodes, one is away during a revocation. After a stop of all, it starts with two others on old disks, and the fourth stays down. The token works until the fourth is back.

**Cause.** Over half of the nodes may vouch for a list, and none of these three has the revocation.

**Why it is open.** The three cannot tell this from a plain power cut that has destroyed the fourth machine. If they refused all tokens until it came, no operator could declare it lost. If a revocation waited for all four, none would be answered while a node was down. A fix needs a way to declare a disk lost with the cluster's secret in place of a token. That was not built.

**Tests.** `two_old_disks_revive_no_token_in_a_cluster_of_four` in `stories/tokens.rs`, which is marked.
