# Bug 10701: a trade after a write waits while the field in its terms keeps changing

**Fixed.** It begins at `upgrade finish`, and 0.3.0 does not have it. Nothing is lost or doubled.

**How it shows.** A handler makes a write, and then trades at a price from its state. Other events change that price more often than the buyer can answer. The trade applies only once they stop, which took 12 s where 0.3.0 took 152 ms.

**Cause, from the code.** The handler keeps a [reach](../reaches.md), and the events pass it while its turn is paused at the trade. Each outdates that turn, whose new terms need a new vote.
A draft takes the gate after two such setbacks, but a handler with a reach has no such way out.

**Fix.** No one passes a paused turn in what it has read. That came with [bug 11004](11004-an-offer-passes-a-paused-turn.md).

**Test.** The last case of `a-reach-pauses-at-its-trade.test.luau`.
