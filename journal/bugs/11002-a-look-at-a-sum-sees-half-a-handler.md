# Bug 11002: a look at a sum saw half of a later handler

**Fixed.** Version 0.4.0 has it. A tester found it on real nodes.

**How it showed.** An earlier handler made a write, added to a field and looked at the sum. A later one added to that field, waited, and took the amount back. A guarded purse ended at -90.
In the same way a later handler could record an earlier time than a sharer before it.

**Cause.** A sharer may look at what it has counted, since it does both in one turn. A reach's counts span turns. Both were stored as the same mode, and so did not clash.

**Fix.** The two never overlap. A reach waits for all older sharers, and at an object that has met a reach, a would-be sharer takes a reach too.

**Tests.** `records-of-uses.test.luau`, and the pairs of `two_ways`.

**Cost.** While such an object stays busy, its handlers with plain code cost as much as those with a reach, which is about a quarter more.
