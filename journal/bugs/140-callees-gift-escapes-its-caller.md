# Bug 140: an item that a callee gave its caller landed outside the caller's order

**Fixed** by [the gate](../gate.md) and its [knocks and tracers](../circles.md). No one sees a caller half done any more, and a circle that cannot be served raises `conflict` for a call that has done nothing. The rest of this page is from before.

An independent try at the fix of [bug 19](19-call-back-oversells.md) found it, with no fault. Release 62b93f0 has it too. No item was made or lost.

| The caller | A rival |
|---|---|
| Checked that the shop was open, and called a smith who gave it a sword | Closed the shop and counted no sword. The sword came after that |
| Counted an order, and made that call | Saw the order without its sword |
| Made that call, and traded the sword on | Took the sword in between, so the caller got `insufficient` after its effect |

**Cause.** The callee's trade runs no handler of the caller's object, so it landed as any transfer does.

**Fix.** A gift counts as a call back. A handler with a `world.trade` says that it may call back, so its caller takes the gate. One whose caller has only read is turned away if it has in fact traded with that caller.
A trade carries its handler's callers, and the object that votes on it adds the items to the claim of each that waits there. That also covers a gift from the callee's callee.

Two wider rules were dropped. Claiming all items for each such call would hold up the object's stall. Adding every arriving item to the holder's claim would let any transfer do so.

A gift still lands as a transfer does if its call has timed out. So it does if its caller has let others in [for a circle](300-letting-go-lets-everyone-in.md), and they have clashed both with the gift and with the caller. No order fits then, and they have already seen the caller half done.
The only other choice is to refuse the gift, which its caller has paid for. `circles-with-no-order.test.luau` marks that case.

Nothing helps once the circle has formed. [Bug 173](173-conflict-after-letting-go.md#keeping-first-calls-from-forming-a-circle) has the rule that keeps first calls from forming one, and the program for which no fix exists.

Seed 11400836 has such a circle, and `serial` reports it. A handler read `stock`, wrote to its book, called the other shop and then ordered a sword. That shop's call changed `stock` and counted the swords before the sword came.
Seed 15100275 has one whose calls are made inside `world.all`, which asks no question. To make it rarer, a circle prefers to let go a holder with no further call ahead.

## Keeping the circle's call out

This was built and dropped. A holder that had let go kept out any turn which would leave it passed both by a count of its items and by a clash with its own uses. No gift could then be out of order, and seeds 15816373 and 15100275 passed.

But the circle was no longer parted. In the marked cases the call timed out after its caller's effect, with no fault, so the order never got its sword. That is [bug 24](24-paid-then-conflict.md) again, and lasts, where the half-done view is brief.
It also failed the eight cases of `circles-with-no-order.test.luau` in which the holder gets no gift, and an order exists. Applying it only to holders with a further call would spare those eight, but not a holder whose further call gives nothing. Nor would it cover a gift from the circle's own call.
Refusing the gift loses the same payment. It would also refuse after a count of some other item, since a count claims all items.

**No fix is left to try.** Each choice either shows the caller half done or leaves it so.

## Tests and cost

**Test.** `crates/cli/tests/bugs/gifts-from-callees.test.luau`, of which 16 cases failed before the fix.

**Cost.** "Count, call, return" goes one at a time if its callee has a trade anywhere in its code. The stall, the door, the light and the standard mix make no such call. `Prepare` has one more field on the wire.

**Independent review.** 30 new scripts in `serial-gifts.test.luau` race gifts of seven kinds against rivals that count and spend, through slow links, crashes and cuts. Each gave what some serial order gives,
and 62b93f0 fails 21 of them. Gifts after a circle did not, which was bug 300.

**Independent review of the ranks.** In 30 rings of two to four shops on real nodes, each shop counted an order, audited the next and was given a sword. No audit saw an order alone. Before the ranks, one did in 22 rings.
[Bug 173](173-conflict-after-letting-go.md) has what the ranks cost.
