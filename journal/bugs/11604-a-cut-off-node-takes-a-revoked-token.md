# Bug 11604: a cut-off node took a revoked token, and a woken owner ran a suspended creator's timers

**Fixed.** Testers showed both on real processes of 0.4.0. A node that kept stalling took the token for all of the 20 s that were watched. An owner that had been paused with one follower fired due timers as it woke.

**Cause.** A node took its list of revocations for current while it believed that one of its shards had an owner. Stalls lengthen that belief without limit. Timers, watches and sends never asked about the list at all.

**Fix.** A node is [anchored](../anchors.md) only by lists that it has really merged, and no queue has a turn on a node that is not anchored.

**Cost.** About nine more small messages a second for each node. After a pause of over a second, scripts wait for one round trip.

**Tests.** `a_node_that_keeps_stalling_takes_no_revoked_token_beyond_a_cut` in `stories/revocations.rs`, and `an_owner_that_wakes_after_a_ban_was_answered_runs_no_timer_of_that_creator` in `stories/bans.rs`.
