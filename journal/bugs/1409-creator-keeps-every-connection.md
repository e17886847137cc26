# Bug 1409: one creator kept all of a node's HTTP connections

**Found by** a tester of roles.

**How it showed.** The operator got no answer from that node, even after the creator's token was revoked.

**Cause.** A connection that had once shown a good token never gave way.

**The fix.** A holder keeps no more places than are left, and its further connections give way as those with no token do. A kept connection's token is looked at again with a request, once a second at most, so a revoked holder cannot keep one alive.

**Tests.** The test in `crates/gateway/src/places.rs`.

**Cost.** One uncontended lock for each request.
