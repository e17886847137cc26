# Bug 91: a purchase that was sent after its stall had failed held the buyer's coins

## How it showed

A stall's node was paused. A purchase that was sent 30 ms later never reached it, and yet a count of that buyer's coins waited
250 ms for the stall's failover.

## Cause

To save a leg, a client sent its offer to the buyer's owner beside the event, and that owner made the hold at once. Only the
stall's shard could end the hold. The client stopped doing so only after 100 ms of silence.

## Fix

Offers beside events are removed. A hold is made only by a `Prepare`, so the stall was alive when it asked.

Letting a count cancel such a hold is not safe once its vote has left, and the vote leaves as soon as the hold is saved. Holding
the vote back until the `Prepare` comes would save no leg. A released log's holds of this kind end as any other does: the
buyer's owner votes, and the stall's new owner answers from its verdicts.

## Test

`a_purchase_that_is_sent_after_its_stall_has_failed_holds_nothing`, in `crates/sim/tests/stories/offers.rs`. It replaces the
stories of the removed path.

An independent review made 2,050 purchases while the stall's and the buyer's owners were paused. Each applied once.

## Cost

A Rust client's purchase waits for four legs and not three, as one over HTTP always did. [Fewer legs](../fewer-legs.md) has the
figures with and without. Two messages, one kind of vote and the metric `lanternfall_offers_held_total` are gone. No stored format changed.

**Independent review.** In 60 runs the stall's node or machine was paused or cut off, and three purchases were sent up to 95 ms later. No count of the buyer's coins took over 30 ms,
and exactly the one purchase that the buyer could pay for applied.
