# Bug 4700: two restores wrote to one cluster

**Fixed.** A tester of the operator's tools showed it on real processes, and in 0.2.0 too.

**How it showed.** A restore stalled, and the operator ran it again and opened the world. The first then woke and made a deleted chest again, so 50 coins became 100. Two that began together doubled every row of history, and one could exit with 0.

**Cause.** Only the command checked that the cluster was empty, and nothing tied that check to its writes.

**Fix.** Before its first write, a restore claims the cluster at one fixed shard, which refuses if any restore has ever begun there. The ledger already kept that time.

**Weighed.** Letting the later run take over would need its name in every request, deploys and revocations included. Refusing each shard's `BeginRestore` would refuse a run's own repeats after a split.

**Tests.** `a_restore_writes_nothing_where_another_has_been` and the next, in `crates/cli/tests/http/restores.rs`.

**Cost.** One request. A restore that stops before its first object now needs a new cluster too, as the manual always said. A cluster that has not finished its upgrade from 0.2.0 cannot be claimed, and that release's command makes no claim.
