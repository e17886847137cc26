# Bug 173: a handler got `conflict` after it had let a rival in

**Fixed** by [the gate](../gate.md) and its [knocks and tracers](../circles.md). No holder lets a rival in any more. A circle of later calls raises `conflict` at once, for a call that has done nothing. The rest of this page is from before.

Found by a sweep of seeds. In seed 9222897 two shops called each other. One caller had used nothing of its shop, and seemed to have nothing left to do, so it let go to part the circle. After its call it counted its own
pearls, by an id from its arguments, and got `conflict` after its effect.

**Cause.** A holder that let go was always ordered before the rivals that passed it, and any later use that clashed with theirs was refused. Here it could as well have come after them.
After a failover every later use was refused, since what the rivals had used was not logged.

**Fix.** In `owner/claims/circles.rs`:

- A holder that has used nothing is the first choice to let go, and has no place in the order until it or a call back uses something.
- Any other moves behind its rivals, if they have not clashed with what it used before.
- Its claim logs what it and they have used, so a new owner judges alike.

## What no fix can serve

Two objects each change `n`, call the other to change its `n`, and then read their own. Each read must come before the other's call takes effect, and after its own call has: a circle in time. So no order exists, and one of them must fail.
With `self.id` a call gives up. With an id from outside the read raises `conflict`, and the `serial` check still reports that.

Never letting go of a handler that might read itself would only move that error to the call. It would also end rings that are right today, such as "pay, call, read another" on an avatar, which is always told its own id.

That argument holds once both first turns stand. A turn that stands cannot be undone, and an earlier call or write may have made it stand before the circle's callee was known:

```luau
order = function(self)
    self.state.orders += 1
    local there = world.call("town:guide", "other_shop")
    world.call(there, "audit")         -- returns that shop's orders less its swords
    world.call("town:smith", "forge")  -- gives a sword, or calls back to cancel
end
```

Two shops that run this at once have each had an effect before either knows of the other. Each audit must then come after the other shop's sword, and before its own shop's, which is a circle in time.
So an audit sees an order alone, or a call fails after its caller's effect. Only running one such handler at a time in the whole world would prevent it.
Seed 25001103 has this shape: a handler let go at a call that followed a trade, and its next call's call back was refused. In seed 16204716 the refused call back came from the circle's own call.
No fix is left to try. A holder that stayed would turn the refusal into a timeout after the same effect, and [would fail circles that are served today](140-callees-gift-escapes-its-caller.md#keeping-the-circles-call-out).

## Keeping first calls from forming a circle

Where the circle's call is each handler's first wait, its turn can still be undone while it asks its callee. In `owner/claims/ranks.rs`, a question carries its handler's rank from a logical clock.
The answer is "not yet" while the callee's object has a caller of an earlier rank that asks, waits in line or has the gate. Any circle has a step from a later rank to an earlier, so that caller waits, and holds nothing meanwhile.
A handler that has changed its object and has only calls to others left now asks too, since it is the kind that would let go.

The first plan was that the question reserve the callee's gate. It was dropped on paper: a failed caller would hold up its callee, and a bank with a trade in its handler would serve one shop in each round trip.

The wait is [short](526-outranked-caller-times-out.md), so that a slow or failed server behind the earlier caller is hardly felt. Ranks are not logged, so a holder has none after a failover.
A circle can form in those cases, and is then parted as before.

It also forms if the later caller does not ask: one that has work left, has only read, has traded, makes an offer or forks. `circles-with-no-order.test.luau` marks the first of these.
Letting every first call without an offer or a fork ask was built and dropped. The Luau tests of bugs passed, but two stories failed, since the change that a handler makes before a call is then not saved until its callee answers.
That would also spread [bug 380](380-question-delays-its-client.md) to every "count, call, record". A caller that has only read or has traded keeps no place while it asks, so its client's later events could pass it where they now wait for its claim.

**Test.** `crates/cli/tests/bugs/circles-and-hidden-uses.test.luau` replaces the pinned seed. Before the fix it failed with the seed's error. `circles-with-no-order.test.luau` has 17 circles of first calls, of which nine or ten failed before the ranks.

**Cost.** A turn that passes a holder which has let go logs that holder's claim again, if it has used something new. Claims have two more parts, which an earlier release cannot read.
A handler that counts and then makes several calls takes one more round trip, and its client's later requests to the object wait for that. An outranked caller waits even if its callee would not have.

**Independent review.** 24 new scripts let go in a circle and then needed their object again, through slow links, crashes and cuts. They found [bug 300](300-letting-go-lets-everyone-in.md) and
[bug 302](302-new-owner-parts-no-circle.md). `circles-with-no-order.test.luau` marks the case that has no order.

**Independent review of the ranks.** On five nodes 40 ms apart, ten peers that pay, call and record at random had 5 `conflict`s in 120 events, against 56 before.
But a caller also waits where there is no circle. One whose callee was waiting for a slow third object took 1.2 s, against 0.3 s. With a call timeout of 10 s and a deadline of 5 s it timed out in 10 of 10 runs, which the earlier code and 62b93f0 served.
Ten peers that call an empty handler twice, 20 times a second, had a median of 939 ms, against 335 ms.
