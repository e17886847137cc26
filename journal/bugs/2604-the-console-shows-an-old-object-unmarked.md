# Bug 2604: the console showed an old object with no mark

**Fixed.** A review found it. If only a page's stream was cut, or the object's shard had no owner, its last state stayed on the page as if live.

**Cause.** The page judged its link by the node's health alone, and took `missed` to be only about emits.

**Fix.** A banner says that the view may be old, from the end of a stream until the next view, and while `missed` repeats.

The lead was that the console sends no `Last-Event-ID`. It needs none: each tab marks a gap whenever the stream opens again, and the header would give false gaps to tabs that have just joined it.

**Cost.** The banner also shows for four seconds after a quick failover.

**Tests.** The two that begin with "an object whose", in `crates/console/tests/honesty.test.js`.
