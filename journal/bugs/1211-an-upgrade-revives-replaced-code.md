# Bug 1211: code that a deploy had replaced served again while an upgrade waited

**Fixed.**

A tester of a studio's work found it. A deploy mended a price from 1 to 100, and a later one raised `state_version`. Buyers then paid 1 again, for as long as one rental of the first code slept.

**Cause.** While an upgrade was put off, new events ran on the code of the first handler that held it up.

**Fix.** They run on the last version that fits the object's state, from the node's replica of the script. A script drops such a version last. Keeping that code in the shard would have changed the ledger and backups.

**Cost.** If there is no such version, as after a delete of the script, events get `conflict` until the upgrade can run.
A new owner's events for such an object wait until it has heard from the script's homes, the operator's too. They first got `conflict` as well, which the simulator caught with seeds 58 and 310.

The test is in `crates/cli/tests/bugs/upgrades-and-new-scripts.test.luau`.
