# Bug 11001: a send passed the handler that had caused it, and was overwritten

**Partly fixed.** Versions 0.3.0 and 0.4.0 have it. A tester found it on real nodes.

**How it showed.** A handler called a kitchen, made two writes, and set `status = "cooking"`. The kitchen sent `ready` back meanwhile. All of ten shops ended as `cooking`.

**Cause.** Any one-turn handler with a caller could pass, and so counted as earlier than its own cause.

**Fix.** Only work that a client has begun passes. A write or call whose chain began at a send, timer, watch or start carries one more cause that says so. Version 0.4.0 passes that cause on unread, so it needs no new format.
Such work still passes once a tracer finds it in a deadlock. A second tester showed that it could then be overwritten as before, so a handler that sets such a field or key unread now gets `conflict`.

A first form of the fix missed a leaf's send, which could still come before its caller's `+=`. Such work now waits for the counts of the sharers that were there when it came.

**What is left.** Two forms still lose the update in silence, as in 0.4.0, and each has a marked test.

- A handler that a client began earlier wakes, sees the waiting handler's write, and calls back. The sleep may be its callee's.
- A letter passes in a deadlock, and the handler then sets an entry inside a field. That fetches the field, so the guard takes it for read.

**Tried and undone.** Letters after a sleep or a lock did not pass either. That missed a callee's sleep. It also timed out unrelated sleepers' writes behind holders, and gave paid handlers `conflict` in new deadlocks.

**Rejected.** Stopping only sends misses a send's call. Stopping all scripts' letters makes a quick call wait behind any slow holder.

**Tests.** `records-of-uses.test.luau`, and the caused pairs of `two_ways`.

**Cost.** Sends, and timers' writes and calls, wait for a holder, and for each reach that they clash with. Such a letter is 15 bytes longer.
Behind a stream of holders, a timer's write took up to 1.5 s where it had taken 40 ms.

A pair with no order now gets `conflict`, where 0.4.0 let the effect come before its cause. A shop orders from a kitchen, uses `status`, and asks for the stock, while the kitchen's cook has taken flour and calls `ready`.
To let `ready` run inside the shop would also let any unrelated timer's call in, half-way through a handler.
