# Bug 422: a lock's holder and the gate's holder wait for each other

**Fixed** by [the gate](../gate.md) and its [knocks and tracers](../circles.md). A call back now raises `conflict` at once if its lock is taken. The rest of this page is from before.

Found by the independent review of [bug 392](392-calls-to-oneself-taken-for-a-circle.md), and older than that fix. 62b93f0 has no gate, and serves both handlers at once.

**How it showed.** One handler takes a lock, sleeps, and calls a handler that can call back. During the sleep, another calls its own object, directly or through a second one, and that call back takes the same lock.
With no fault, both stand still for 2 s, and the second raises `timeout`. The first then ends, and the call back runs after its caller has failed.

**Cause.** The first needs the gate for its call. The second holds the gate until its call back ends, and that waits for the lock.
No tracer followed a wait for a lock.

**Fix.** In `owner/claims/locks.rs`: while a call that holds up a claim waits for a lock, that lock's holder and its calls back pass the line, and the gate of that call's callers.
They also pass the gate of a holder that has let go for a circle, which is what [bug 300](300-letting-go-lets-everyone-in.md) had left. They never pass a use that they clash with, so the lock's holder comes before the caller in the order.
A tracer follows a wait for a lock to its holder, which parts circles that span objects.

If the call times out meanwhile, two handlers have the gate. Neither then waits for the other's gate, which would be a deadlock. If each goes on to need what the other has used, the later one raises `conflict`, as on 62b93f0.
A first version also took an outer caller that had stopped waiting for such a second holder. In seed 12002492 a call back passed its gate, and got `conflict` after its effect. The test's last case has that shape.

## What is left

```luau
audit = function(self) world.lock("books"); world.sleep(100); return self.state.visits end
visit = function(self) self.state.visits += 1; world.call(self.id, "sign") end
sign = function(self) world.lock("books"); self.state.signed += 1 end
```

`visit` begins during the sleep, and its first turn stands. The rest of `audit` must come after that turn, whose count it reads, and before `sign`, which needs its lock. So no order of whole handlers exists.
62b93f0 lets `audit` see `visit` half done. Here the call times out first. To prevent it, no handler could take the gate while another holds any lock, for as long as that one sleeps.

If the lock's holder has passed the gate and claimed something before it meets the clash, the caller may need that after its timeout. The caller then ends with `conflict`, after its effect, even if it catches the timeout.
Seeds 16025561 and 30011541 of 84252f0a show it ([bug 547](547-conflicts-with-no-known-cause.md)). In seed 33004832 it is the lock's holder that ends so. `locks` then fails too, but only because that holder never made its last mark. Only keeping the holder out would prevent it, which brings back the timeout for every holder that would not have clashed. No fix is left for a clash with what the caller itself has used.

One narrower fix is left, and was not built. In seeds 16025561 and 16037639 the clash was only with what the call back had changed just before it asked for the lock. That turn could be undone until the lock is free.
It would have to keep its place in the lock's line with no turn standing, or a busy lock would starve calls back that are served today. A call back that takes its lock first avoids this shape.

**Test.** `crates/cli/tests/bugs/locks-in-calls-back.test.luau`, of which eight cases failed before the fix. The timeout and both shapes of the `conflict` are marked.

**Cost.** A call that holds up a claim sends a tracer when it waits for a lock. No format changes.

**Independent review.** On five real nodes, 30 races of one or two lock holders against one or two calls back all ended, where each had a `timeout` before the fix.
So did 6,000 random events that mixed locks, calls back and circles on 48 objects, half of them while nodes were killed and paused. No count was wrong and no lock had two holders. Before the fix, 379 of 3,000 failed with no fault.
An older fault came to light: a lock that is granted during a preempted turn is freed if that turn is undone, though its branch goes on. Two handlers were then inside it, in 10 of 10 aimed runs.
