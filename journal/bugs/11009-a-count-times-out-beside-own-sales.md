# Bug 11009: a count timed out beside its own object's sales

**Fixed.** Version 0.4.0 has it. A tester showed it on real nodes, 40 ms apart.

**How it showed.** A shop paid a coin into an account 80 times a second. Its `world.count` of that account raised `timeout`, with no fault.

**Cause.** A count must show each of its own object's finished trades, so each sale made it ask anew. After two such setbacks a draft takes the gate.
But asking anew had also made it a draft that [guesses](../provisional-views.md), and that lets go of the gate whenever its count waits for a verdict. The sales then went on.

**Fix.** A draft whose count has been outdated by its own object's trade stops guessing. The same counts now take 40 to 400 ms.

**Test.** The last case of `counts-beside-trades.test.luau`.

**Cost.** The object's other handlers wait for that count's last round trips.
