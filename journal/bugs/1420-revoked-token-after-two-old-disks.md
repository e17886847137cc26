# Bug 1420: two old disks revived a revoked token

**Found by** a tester of the known limits.

**How it showed.** Of four nodes, one was away during a revocation. After a stop of all, it started with two others on old disks, and the fourth stayed down. The token worked until the fourth was back.

**Cause.** A bare majority could vouch for a list. It includes only two of the nodes that saved a revocation, in a cluster of any size.

**The fix.** If two of such a majority may have restarted, one more node must give its list or have been declared lost. Until then no token is taken.
`status` and `drain --lost` then sign in with the cluster's secret, as `token recover` does.

**Weighed.** Letting operators' tokens do just those two things would have kept the runbook as it was. But a revoked one could then bar the only disk that knew of its revocation.

**Wrong tries.** A tester found that an empty folder passed for the one more, and that nodes which had only been out of touch passed for restarted, so that a blip ended all tokens. Nodes now say which they are, once an upgrade is finished.

**Cost.** After a power cut that leaves a bare majority, such as three of four, the operator needs the credentials, and the console does not work.

**Tests.** `two_old_disks_revive_no_token_in_a_cluster_of_four` in `stories/tokens.rs`, and `after_a_blackout_status_asks_for_the_word_that_bars_a_dead_nodes_disk` in `crates/cli/tests/membership.rs`.
