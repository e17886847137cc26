# Bug 1401: taken goods overfilled an inventory

**Found by** a tester of trades.

**How it showed.** A bank took 1,050 swords of 1 KB in three trades, and passed the 768 KiB that an object may hold.

**Cause.** A trade checked and reserved its own side when it knew only the items' names. Their properties came later, with a vote.

**The fix.** The own side is checked and reserved anew with that vote. Reservations sum the properties' sizes apart from the counts. Keeping them in the sum of items would not do: two trades that name one sword make a count of two, which has no properties.

**Tests.** The first two in `crates/cli/tests/bugs/limits-of-trades.test.luau`.

**Cost.** One more check for a trade that takes unique items.
