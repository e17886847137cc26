# Bug 10702: trades that lacked items together ended their handler

**Fixed.** Version 0.4.0 has it. The simulator's seed 48201122 found it, and a tester then showed it on real nodes.

**How it showed.** A raffle paid 20 winners in `world.all`, from a pot for three. It ended with `conflict`, past its `pcall`.

**Cause.** A trade that had failed for want of items was no open wait any more. So another branch's turn shrank the reach without it, and the failure's own turn then went beyond the reach.

**Fix.** The reach keeps such a trade until its handler has heard of it.

**Test.** `records-of-uses.test.luau`, which fails on 0.4.0 with the seeds 1 and 2.
