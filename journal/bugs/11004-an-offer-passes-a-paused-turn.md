# Bug 11004: a bid passed a turn that had found no bid

**Fixed,** and [bug 10701](10701-a-reach-chases-a-changing-price.md) with it. Version 0.4.0 has it. A tester found it on real nodes.

**How it showed.** A handler made a write, found no standing offer, and traded. A bid passed it during that trade, and was accepted. The handler then closed the lot as unsold.

**Cause.** What a paused turn had used was in no past, and a paused turn is run again only for changes to fields, stores and items.

**Fix.** A reach's paused turn adds its uses to its past, as a holder's does. One that has run ahead of a clashing reach adds nothing, since any other turn makes it run again.

**Tests.** `records-of-uses.test.luau`, and the pairs of `two_ways` that have an offer.

**Cost.** What clashes with a paused turn waits for its trade.
