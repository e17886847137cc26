# Bug 1211: code that a deploy had replaced served again while an upgrade waited

**Fixed.**

A tester of a studio's work found it. A deploy mended a price from 1 to 100, and a later one raised `state_version`. Buyers then paid 1 again, for as long as one rental of the first code slept.

**Cause.** While an upgrade was put off, new events ran on the code of the first handler that held it up.

**Fix.** They run on the last version that fits the object's state, from the node's replica of the script. A script drops such a version last. Keeping that code in the shard would have changed the ledger and backups.

**Cost.** If there is no such version, as after a delete of the script, events get `conflict` until the upgrade can run.
A new owner's events for such an object wait until it has heard from the script's homes, the operator's too. They first got `conflict` as well, which the simulator caught with seeds 58 and 310.

**A mistake in the first fix.** It took any version with the right number. A tester saw an object run its new script's long-replaced code after `set-script`, and the operator's script after its creator had deleted and redeployed their own.
Now a handler that holds up the upgrade must be of the present script's name. The operator's script stands in for a creator's only if such a handler runs one of its versions. Otherwise events get `conflict`, which is [bug 1220](1220-set-script-closes-an-object-with-a-sleeper.md).

The tests are in `crates/cli/tests/bugs/upgrades-and-new-scripts.test.luau` and `crates/sim/tests/stories/script_changes.rs`.
