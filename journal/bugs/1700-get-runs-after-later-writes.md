# Bug 1700: after a failover, a get ran after its client's later changes

**Open.** Found by a tester who checked a record against every promise.

A Rust client sends a get and then a delete without waiting. If the owner changes, the delete succeeds and the get says `not_found`. A get can likewise show later writes.

**Cause.** A get's outcome is never logged. The new owner runs it again, but answers the later change from the log.

**Tests.** `stories/overtaken_gets.rs`, marked as expected to fail.
