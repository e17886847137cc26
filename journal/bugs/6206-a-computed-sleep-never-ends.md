# Bug 6206: a sleep whose length came from the state never ended

**Fixed.**

**How it showed.** A ferry slept for `2000 + 10 * aboard` ms, and then set another entry of the same table. While players boarded, it never left.

**Cause.** A sleeper with no effect [starts again](1218-a-sleeper-starts-again-without-end.md) when it changes a field that a rival has changed, and skips the sleeps that it has had. Only a sleep of the same length is skipped, so the ferry slept anew each time. Those restarts were not counted either.

**Fix.** Once a handler has had to sleep anew, it is treated like one that reads the clock: it starts again only for a change that the check would refuse. Every restart now counts towards the limit of 32.

| Other ways | Why not |
|---|---|
| Refuse it at deploy | The handler is right, and the check would need another shape |
| Skip a sleep of any length | It would wake early, such as when a rival has made a cooldown longer |
| Sleep only the difference | It never catches up if the length grows as fast as time, and a loop of sleeps still begins anew |

**Cost.** Such a handler can sleep twice, so the ferry leaves after 4 s. A new owner does not know that it has, and may let it sleep once more.

**Tests.** The last in `crates/cli/tests/bugs/sleeps-that-last.test.luau`.
