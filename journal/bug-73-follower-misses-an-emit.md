# Bug 73: a follower missed an emit, and was not told

A client that began to follow while a turn was being saved was shown the versions before and after that turn, but not its emit.

**Cause.** An emit is dropped if its object has no follower when the turn ends, but a first view shows the saved state, which is older.

**Fix.** A follower gets no view until the object is saved up to the moment that it joined (`owner/readers.rs`).

A record of real processes once showed this for an old follower, just after a failover. A new owner knows no followers, and each joins again.
So that follower was new to it, and a turn that ended just before it joined dropped its emit in the same way. This was reasoned, and not reproduced.

**Test.** `crates/sim/tests/stories/followers.rs`.

**Cost.** A first view of an object that is changing comes up to one commit later.
