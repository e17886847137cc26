# Bug 549: events that needed no failed node were slow, in two seeds

Found by a sweep of seeds, on 84252f0a. Both failed `isolation`, and the failed node played no part in either. One was the checker's mistake and the other is an older bug, so this number is closed.

**Seed 16208565.** An event that only calls `world.destroy` took 200 ms. Three earlier handlers each made two writes, one handler at a time, and the destroy waited for them, as [bug 20](20-destroy-cuts-handler-short.md) requires. A later one did not pass it.
The checker knew no claim of a handler that uses nothing of its shop. `waits_to_destroy` now adds the time of those that came first and write or call. Their need of a failed node excuses nothing.
`destroy-in-line.test.luau` requires that order and bounds the wait.

**Seed 16037639.** Handler 80 called its own object. The callee changed `diary` and waited for the lock `gate`, whose holder needed `diary`. Both stood still until the call timed out.
That is what is left of [bug 422](422-lock-and-gate-wait-for-each-other.md#what-is-left), whose marked cases replace the pinned seed. The seed still fails.
