# Bug 4700: two restores wrote to one cluster

**Fixed.** A tester of the operator's tools showed it on real processes, and in 0.2.0 too.

**How it showed.** A restore stalled, and the operator ran it again and opened the world. The first then woke and made a deleted chest again, so 50 coins became 100. Two that began together doubled every row of history, and one could exit with 0.

**Cause.** Only the command checked that the cluster was empty, and nothing tied that check to its writes.

**Fix.** Before its first write, a restore claims the cluster at one fixed shard, which refuses if any restore has ever begun there. The ledger already kept that time.

**The rest.** A tester of the fix showed that 0.2.0's command makes no claim, and no command can before an upgrade is finished. So each shard now also takes a `BeginRestore` from one session only, and none once its restore is over.
A run writes only when every shard has agreed, and may repeat its own beginning after a split. The session is kept as a key until the restore ends, which every format can store and a new owner finds.

That key first had an endless life. A tester showed that an owner of 0.2.0 which took the restore's end left it behind, and every later backup then refused it. It now lives as long as a caller's.
Only real processes of both releases show that, so it was checked with those and has no test.

**Weighed.** Letting the later run take over would need its name in every request, deploys and revocations included. A session that was kept only in memory would be forgotten at a failover.

**Tests.** `a_restore_writes_nothing_where_another_has_been` and the next, in `crates/cli/tests/http/restores.rs`. `a_shard_takes_only_one_restore_from_the_last_releases_command`, in `crates/sim/tests/stories/continued.rs`.

**Cost.** One request. A restore that stops before its first object now needs a new cluster too, as the manual always said. Two runs that make no claim can both be refused.
