# Bug 11001: a send passed the handler that had caused it, and was overwritten

**Fixed.** Versions 0.3.0 and 0.4.0 have it. A tester found it on real nodes.

**How it showed.** A handler called a kitchen, made two writes, and set `status = "cooking"`. The kitchen sent `ready` back meanwhile. All of ten shops ended as `cooking`.

**Cause.** Any one-turn handler with a caller could pass, and so counted as earlier than its own cause.

**Fix.** Only work that a client has begun passes. A write or call whose chain began at a send, timer, watch or start carries one more cause that says so. Version 0.4.0 passes that cause on unread, so it needs no new format.
Such work still passes once a tracer finds it in a deadlock. A second tester showed that it could then be overwritten as before, so a handler that sets such a field or key unread now gets `conflict`.

A first form of the fix missed a leaf's send, which could still come before its caller's `+=`. Such work now waits for the counts of the sharers that were there when it came.

**Rejected.** Stopping only sends misses a send's call. Stopping all scripts' letters makes a quick call wait behind any slow holder.

**Tests.** `records-of-uses.test.luau`, and the caused pairs of `two_ways`.

**Cost.** Sends, and timers' writes and calls, wait for a holder, and for each reach that they clash with. Such a letter is 15 bytes longer.
