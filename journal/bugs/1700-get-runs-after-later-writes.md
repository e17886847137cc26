# Bug 1700: after a failover, a get ran after its client's later changes

**Found by** a tester who checked a record against every promise.

A Rust client sent a get and then a delete without waiting. If the owner changed, the delete succeeded and the get said `not_found`. A get could likewise show later writes.

**Cause.** A get's outcome was never logged. The new owner ran it again, but answered the later change from the log.

**Fix.** A request that is logged takes along its session's earlier unheard gets of that object, as it does events that changed nothing. No format changes.

A get that still waits for a trade's verdict when the owner dies has no outcome to log. That was not tried.

The first fix covered only gets. It now covers every read of one object, such as its stay, stores and transfers. Lists of a region or a creator have no place among one object's changes.

**Tests.** `stories/overtaken_gets.rs`.

**Cost.** Each get enters a set until it is heard, and a change behind an unheard get logs that view. No entry may grow without bound, so past 2 MiB of unheard outcomes a session's repeated gets of one object are logged as they come. None of this was timed.
