# Bug 2205: a stored handler was stopped for its own call back's change

**Fixed.**

A tester of the operator's tools found it. A shop took its price, called a market that repriced it, slept, and kept an emit with the price paid. Every sale ended in `conflict` after the payment.

**Cause.** The fix of [1202](1202-stored-scripts-lose-updates.md) compared each value with the handler's last sight of it, whenever it had changed.

**Fix.** What changes during a holding write or call becomes the value to compare with. A new note keeps that and the earlier findings through a failover.
The shop was also right beside a rival, so a value that has gone into a trade before the wait is no longer guarded.

**Cost.** A node walks each handler that reads and then calls, if its script can sleep. Before the upgrade is finished there is no such note, so a failover can still confuse the two kinds of change.

The tests are those with `with_a_change_in`, in `crates/script/tests/engine/stored_scripts.rs`.
