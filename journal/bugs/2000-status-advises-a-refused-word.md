# Bug 2000: `status` advised a `--lost` that would be refused

**Fixed.** A tester saw it with half of the nodes down. Reading then found that a shard with three emptied folders got no advice at all, and that a cluster with nodes of 0.2.0 was told to name several nodes at once.

**Cause.** The advice shared the count of copies with the command, but not its other refusals.

**Fix.** The overview names the obstacle, by the command's own rule, and lists the shards that cannot be rebuilt. `status` then advises empty folders, one node at a time, or a backup. It also knows of an earlier `--lost` that did not finish, since both count copies through `Declaration` in `crates/world/src/unserved.rs`.

**Cost.** Two more fields in `GET /v1/cluster`.

**Test.** `with_half_of_the_nodes_down_status_advises_empty_folders_and_that_serves_again` in `crates/cli/tests/membership.rs`.
