# Bug 173: a handler got `conflict` after it had let a rival in

**Partly fixed.** In seed 9222897 two shops called each other. One caller had used nothing of its shop, and seemed to have nothing left to do, so it let go to part the circle. After its call it counted its own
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

## What is left to try

That argument holds once both first turns stand. Then no fix exists, since a turn that stands cannot be undone, and an earlier call or write may have made it stand before the circle's callee was known.

It does not cover the marked test, where the circle's call is each handler's first wait. There the turn is undone while it asks its callee, so one handler could still go wholly before the other.
The question would have to reserve the callee's gate, with ties settled by id. That has not been tried. It needs a claim that is held for another object, and a failed caller would hold up its callee.

**Test.** `crates/cli/tests/bugs/173-let-go.test.luau` replaces the pinned seed. Before the fix it failed with the seed's error.

**Cost.** A turn that passes a holder which has let go logs that holder's claim again, if it has used something new. Claims have two more parts, which an earlier release cannot read.

**Independent review.** 24 new scripts let go in a circle and then needed their object again, through slow links, crashes and cuts. They found [bug 300](bug-300-letting-go-lets-everyone-in.md) and
[bug 302](bug-302-new-owner-parts-no-circle.md). `173-no-order.test.luau` marks the case that has no order.
