# Bug 3200: a stored sleeper took its own call's change for a rival's

**Fixed.** A tester of the upgrade found it. A paid handler tested a value, changed it by a call to `self.id`, slept and updated it. With no rival, each run got `conflict`. Version 0.2.0 ran it.

**Cause.** What calls back had left was noted only for handlers with a refused effect, and not for those with a refused change. And before `upgrade finish` no such note can be stored, so a failover lost it.

**Fix.** It is noted for every handler with a refused step. Where a failover has lost it, and the handler has changed that place by a write or call to `self.id`, only overwrites are stopped, as under 0.2.0.
A handler that has acted on its test at once may also give back any amount, if that leads away from the test's limit.

**Cost.** Such a sleeper can still oversell, if it began before the finish.

The test is `a_call_back_is_no_rival_with_or_without_a_failover`, in `crates/script/tests/engine/stored_scripts.rs`.
