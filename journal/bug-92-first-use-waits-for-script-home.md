# Bug 92: a script's first use waits for the node that keeps it

**Open.**

**How it shows.** An object on a healthy node spawns one with a script that its shard has never used. The node that keeps that script is paused, and the
spawn's first call waits for its failover: about 300 ms, against 40. Later uses in that shard do not wait, since the shard logs the code.

**Cause.** Only the script's home has the code in memory, and only it can say which version is current.

**What was considered.**

| Way | Why not |
|---|---|
| Another member of the home shard serves it | Followers hold only bytes. Loading the shard is most of a failover |
| Any shard that has the code serves it | A script that no one has used is in none. And such a copy may be old, where a first use today always gets the last deploy |
| Every node subscribes to every script | Each creator may keep 64 MiB of scripts in every shard, so that needs a bound, and past it the wait is back. A node would also have to know that a creator has no script of that name before it takes the operator's |

None was built.

**Test.** `a_scripts_first_use_does_not_wait_for_the_node_that_keeps_it` in `crates/sim/tests/stories/script_homes.rs`, marked as expected to fail.
