# Bug 394: a handler that had let go deadlocks with a rival's `world.destroy`

Found by a sweep of seeds.

**How it showed.** In seed 11700625, on "Do not take two calls to one's own object for a circle", a handler ended with `conflict` after its effect: "two handlers each need what the other has".

**Cause.** Two shops called each other. The handler had used nothing of its shop, so it let go to part the circle, with a claim that only keeps its object in being.
The call that it let in took the gate, had an effect, and then waited for that claim in order to change the whole object, which is taken to be its `world.destroy`.
The first handler's call then ended, and it needed the gate again for a write to its buyer. Each now waited for the other, and `wait_in_line` failed the later one.

**Fix.** If its script can destroy the object, a holder that lets go takes a place in the order even if it has used nothing. One with a place never needs the gate again.
A new owner does so for every handler that has had no turn under it, since it has not searched that script yet.

The circle still costs the destroyer's caller a `timeout`: the destroy waits for the first handler, whose call waits for that caller. No order serves both, since the first handler would outlive its object.
Refusing a call that may destroy, before its effect, was considered. It would also refuse one that destroys only now and then, as a monster does at its last hit point.

**Test.** `crates/cli/tests/bugs/destroy-in-a-circle.test.luau` replaces the pinned seed, and failed with its error before the fix.

**Cost.** In such a script, events that need the gate wait for a holder that has let go with nothing used, as they do for any other.

**Independent review.** On five nodes 40 ms apart, the circle ran 60 times, with its second call up to 145 ms late. The visit ended in 39, and got `not_found` in 21. In the 13 of those that were checked, it had had no effect.
None raised `conflict`, as 18 of 30 did before the fix.
