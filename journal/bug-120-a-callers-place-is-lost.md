# Bug 120: a client's later event passed its "count, call, return"

**Open.** It came with [the gate](bug-19-call-back-oversells.md). Independent records showed it six times in three runs, each during or just after a fault. Those cases were not traced, and the
test shows the likely cause.

A caller whose callee is silent for 100 ms, and that has heard from no callee of that name, takes the gate. Its client's later events then wait for its claim, and
events that wait for a claim can be passed. In 62b93f0 such a caller claimed nothing, so the order held. Each event still applies once, and the result is that of some order.

The gate stays, since overselling was the worse bug. One fix is left to try: let an event that has changed its object keep its place in `owner/claims/places.rs` while it
waits in the object's line.

The marked test is `crates/cli/tests/bugs/120-order.test.luau`.
