# Bug 60: an `_init` or `_upgrade` never succeeded after its fault had healed, or could not be given up

**Partly fixed.** A start that catches an outage's error, saves a turn and then raises the error again still fails until its creator acts.
So, since the fix of bug 27, does one whose callee had an effect and then failed.

| How it showed | Cause | Fix |
|---|---|---|
| A callee answered `timeout`, and was never called again | That was taken for the call's own timeout, so each try waited for the same receipt | A wait knows whether it has had its receipt: see [bug 27](bug-27-start-repeats-a-call.md) |
| One plain write during `_upgrade` closed the object | Each try replayed the old read, and raised `conflict` | After a `conflict` the start is replayed with today's values for the fields that it has only read. If it makes the same calls and changes, it goes on with those (`owner/stalls.rs`) |
| `set-script --init` said "try again when they end" for ever | It counted handlers that were themselves waiting for the upgrade | It counts only those that have had an effect (`owner/rescript.rs`) |
| After a `set-script --init`, an earlier handler never finished | It waited for the claim of an `_init` that had stalled | A stalled start gives up its claim if other handlers are there |

Holding plain writes back would not have covered a sleep or a stall, during which they must pass. Starting again would have repeated calls.
A start that has acted on the old value, or has listed the whole state, keeps its `conflict`.

**What is left.** To make the caught call again, the start would have to go back to before turns that are saved. In
`ok, why = pcall(call); amount *= 100; world.sleep(1); assert(ok, why)` that multiplies twice. Going back is sound only if those turns did nothing but
assign and sleep, and the call's letter would have to stay open until the start ends. That was designed, and not built. A deploy or `set-script --init` ends it.

A start whose callee had an effect and then failed used to recover, by repeating that effect. It now stays closed, which is the lesser bug. No answer exists
for it to go on with, as [bug 27](bug-27-start-repeats-a-call.md) explains.

**Tests.** `crates/cli/tests/bugs/starts-recover.test.luau`, where the last two cases are marked, and two on starts in the stories' `channels.rs`.

**Cost.** None.

**Independent review.** Ten runs of a plain write during five styles of `_upgrade`, with crashes, repeated no call and lost no write.
